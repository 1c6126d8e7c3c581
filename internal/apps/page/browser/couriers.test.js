// A clinic writes to a farm, and the two are never on together.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ask, fresh, moment } from "./clinic.js";
import { browser, complaints, inspect, kill, open, phone, say, see, start, voltmesh, writeTo } from "./rig.js";

await voltmesh("harbor", ["send", "farm", "Hello", "--wait"]);
await voltmesh("harbor", ["send", "clinic", "Hello", "--wait"]);
await ask("clinic", "PUT", "conversations");
after(() => browser.close());

test("one tap has a friend carry what waits, and the page says when the node can be switched off", async () => {
  while (!(await ask("farm", "GET", "status")).settled) await sleep(100);
  await kill("farm");
  await voltmesh("clinic", ["send", "farm", "By a program"]);
  const page = await fresh("farm");
  const carry = { name: "Let friends carry it" };
  for (const text of ["First", "Second"]) {
    await say(page, text);
    await see(page, ".bubble", text, "keeps trying");
  }
  await page.locator(".bubble", { hasText: "Second" }).getByRole("button", carry).click();
  await see(page, ".bubble", /First/, "Keep this node on", "until earlier messages have gone");
  await page.goto(new URL("#/node", page.url()).href);
  await page.locator("#outbox").getByRole("button", carry).waitFor();
  await inspect(page, "couriers-outbox");
  await page.locator("#outbox").getByRole("button", carry).click();
  await page.goBack();
  await see(page, ".bubble", "Second", "Safe to switch off", "harbor will bring it");
  await inspect(page, "couriers");

  await kill("clinic");
  await start("farm");
  while (!/By a program.*First.*Second/s.test(await voltmesh("farm", ["inbox"]))) await sleep(100);
  await moment();
  await kill("farm");
  await start("clinic");
  await see(page, ".bubble", "Second", "Delivered");
  assert.deepEqual(complaints, []);
});

test("the page says what still needs the node: a message that is unlisted or not carried, or a cancel that a courier has not heard", async () => {
  const page = await fresh("farm");
  await say(page, "Third");
  const third = page.locator(".bubble", { hasText: "Third" });
  await third.getByRole("button", { name: "Let friends carry it" }).press("Enter");
  await see(page, ".bubble", "Third", "Safe to switch off", "runs out, in 23 hours");

  const doubt = "Other messages may still need this node";
  await page.route("**/v1/alerts", (route) => route.fulfill({ json: { alerts: [{ unsent: 1 }] } }));
  await see(page, ".bubble", "Third", doubt);
  await page.unrouteAll();
  await see(page, ".bubble", "Third", "Safe to switch off");
  const token = await voltmesh("clinic", ["person", "add", "ana"]);
  const hers = await open("clinic", phone, (link) => link.replace(/token=.*/, `token=${token}`));
  await writeTo(hers, "farm");
  await say(hers, "Need insulin");
  await see(page, ".bubble", "Third", doubt);
  await hers.getByRole("button", { name: "Let friends carry it" }).press("Enter");
  await see(hers, ".bubble", "Need insulin", doubt, "harbor will bring it");

  await say(page, "Fourth");
  await see(page, ".bubble", "Third", "Other messages still need this node");
  await kill("harbor");
  await third.locator("button:enabled", { hasText: "Cancel" }).press("Enter");
  await see(page, ".bubble", "Third", "Keep this node on", "harbor may still deliver it");
});

test("a message that is sent again asks for couriers if the first did", async () => {
  const page = await fresh("farm");
  await see(page, ".bubble", "Third", "harbor may still deliver it");
  await page.getByRole("button", { name: "Send again" }).press("Enter");
  await see(page, ".bubble:last-child", "Third", "Keep this node on", "No friend");
});
