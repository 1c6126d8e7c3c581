// A clinic loses its disk while one of its friends is off, and works half open.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ask, fresh } from "./clinic.js";
import { bodies, browser, complaints, goTo, inspect, kill, open, phone, readAll, say, see, start, voltmesh, writeTo } from "./rig.js";

after(() => browser.close());

test("the page says who waits for what, new mail flows, and older mail comes back once", async () => {
  await ask("clinic", "PUT", "conversations");
  await ask("farm", "PUT", "conversations");
  await voltmesh("home", ["send", "clinic", "Read before", "--wait"]);
  const before = await fresh("home");
  await see(before, ".bubble", "Read before");
  await readAll(before);
  await before.context().close();
  // Only the school gets a copy of this one.
  await Promise.all([kill("home"), kill("harbor")]);
  await voltmesh("farm", ["send", "clinic", "Never read", "--wait"]);
  await Promise.all([kill("clinic"), kill("school")]);
  await start("clinic", { wiped: true });
  await Promise.all([start("home"), start("harbor")]);
  while (!(await ask("clinic", "GET", "status")).mail.closed?.half_open) await sleep(100);

  const page = await fresh("home");
  await see(page, "body", "New mail flows, but older mail is missing until this node hears from school.");
  await say(page, "We are back");
  await see(page, ".bubble", "We are back", "Delivered");
  await voltmesh("home", ["send", "clinic", "Good to hear", "--wait"]);
  await see(page, ".bubble", "Good to hear");

  const farm = await open("farm", phone);
  await writeTo(farm, "clinic");
  await say(farm, "Held up");
  await see(farm, ".bubble", "Held up", "clinic has lost its disk");
  await page.getByRole("link", { name: "See what you can do" }).click();
  await see(page, "#silent", "school has been silent");
  await see(page, "#held-up", "Mail from farm has waited", "its earlier mail was read");
  await inspect(page, "half-open");

  let cost = "";
  page.once("dialog", (dialog) => {
    cost = dialog.message();
    return dialog.dismiss();
  });
  await page.getByRole("button", { name: "Give up school" }).click();
  while (!cost) await sleep(50);
  assert.match(cost, /lost for good.*token, forward or person/s);

  await start("school");
  await page.locator("#awaited").waitFor({ state: "hidden" });
  await see(farm, ".bubble", "Held up", "Delivered");
  await goTo(page, "Messages");
  await writeTo(page, "farm");
  await see(page, ".bubble", "Held up");
  assert.deepEqual(await bodies(page), ["Never read", "Held up"]);
  const again = await fresh("home");
  await see(again, ".bubble", "Read before");
  assert.deepEqual(await bodies(again), ["Read before", "We are back", "Good to hear"]);
  assert.deepEqual(complaints, []);
});
