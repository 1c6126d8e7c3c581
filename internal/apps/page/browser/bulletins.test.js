// An office warns a home, from phone to phone.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browser, complaints, goTo, inspect, kill, open, phone, see, start, voltmesh } from "./rig.js";

after(() => browser.close());

test("a bulletin rings once, outlasts a restart, and can be replaced and withdrawn", async () => {
  const [office, home] = [await open("office", phone), await open("home", phone)];
  office.on("dialog", (dialog) => dialog.accept());
  await home.evaluate(() => {
    const begin = OscillatorNode.prototype.start;
    OscillatorNode.prototype.start = function (when) {
      begin.call(this, when);
      document.documentElement.dataset.tones = `${Number(document.documentElement.dataset.tones ?? 0) + 1}`;
    };
  });
  const tones = () => home.evaluate(() => document.documentElement.dataset.tones);
  for (const page of [office, home]) await goTo(page, "Alerts");

  await office.getByLabel("The warning").fill(`<b>Leave</b> the shore now. ${"The water is rising. ".repeat(45)}`);
  await office.locator("#bulletin-for").selectOption("7 days");
  await office.getByRole("button", { name: "Warn everyone" }).click();
  await see(home, "#bulletins article", "Bulletin from office", "<b>Leave</b> the shore");
  assert.equal(await tones(), "3");
  assert.ok(await home.locator("#bulletin").isHidden());
  await inspect(home, "bulletin");

  await kill("home");
  await start("home");
  for (const page of [office, home]) await page.getByRole("button", { name: "I have read it" }).click();
  await see(home, "#bulletins article.read", "office:");
  await inspect(office, "bulletin-office");

  await office.getByLabel("The warning").fill("Go to the school");
  await office.getByRole("button", { name: "Replace it" }).click();
  await see(home, "#bulletins article:only-child:not(.read)", "Go to the school");
  assert.equal(await tones(), "6");
  const { left_s } = JSON.parse(await voltmesh("home", ["bulletins", "--json"]));
  assert.ok(left_s > 6 * 86400, `a replacement cut 7 days to ${left_s} s`);

  await office.getByRole("button", { name: "Withdraw" }).click();
  await home.locator("#bulletins").waitFor({ state: "hidden" });

  await voltmesh("office", ["bulletin", "Boil all water. ".repeat(60)]);
  await home.getByRole("button", { name: "I have read it" }).scrollIntoViewIfNeeded();
  await voltmesh("office", ["bulletin", "Leave now"]);
  assert.ok(((await home.getByText("Leave now").boundingBox())?.y ?? -1) > 0, "a new bulletin is out of sight");

  await voltmesh("office", ["bulletin"], Buffer.from("Go to the café", "latin1"));
  await see(home, "#bulletins", "Go to the caf");
  assert.deepEqual(complaints, []);
});

test("a warning whose answer was lost goes out anew once it is over, and only then", async () => {
  const office = await open("office", phone);
  office.on("dialog", (dialog) => dialog.accept());
  await goTo(office, "Alerts");
  for (const text of ["Over by now", "Still in force"]) {
    const inForce = async () => (await voltmesh("office", ["bulletins", "--json"])).split("\n").filter((line) => line.includes(btoa(text)));
    await office.route("**/v1/bulletins?for=*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
    await office.getByLabel("The warning").fill(text);
    await office.locator("#bulletin-for").selectOption("7 days");
    await office.getByRole("button", { name: "Warn everyone" }).press("Enter");
    await see(office, "#bulletin output", "does not answer");
    if (text === "Over by now") await voltmesh("office", ["bulletin", "--withdraw", JSON.parse((await inForce())[0] ?? "").id]);
    await office.getByRole("button", { name: "Warn everyone" }).press("Enter");
    await see(office, "#bulletin output", "The node has it");
    assert.equal((await inForce()).length, 1);
  }
});
