// A house has two ways to a clinic, and loses both.

import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ask } from "./clinic.js";
import { browser, desktop, goTo, kill, open, see, voltmesh } from "./rig.js";

after(() => browser.close());

test("no way is shown through a friend that has none", async () => {
  for (const node of ["house-a", "shelter-b", "clinic-c", "home-d"]) while (!(await ask(node, "GET", "status")).settled) await sleep(100);
  await sleep(4000);
  const page = await open("house-a", desktop);
  await goTo(page, "Friends");
  await page.getByLabel("To the name").fill("clinic-c");
  await page.getByLabel("To the name").press("Enter");
  await see(page, "#shares", "home-d", "shelter-b");
  await voltmesh("home-d", ["friend", "remove", "clinic-c"]);
  await voltmesh("clinic-c", ["friend", "remove", "home-d"]);
  await see(page, "#shares li", "shelter-b", "100%");
  await kill("shelter-b");
  await sleep(15_000); // the node knows no way for a moment, and then tries the other friend
  await see(page, "#route-note", "No way");
});
