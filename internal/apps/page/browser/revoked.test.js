// The authority has revoked the clinic.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browser, desktop, goTo, open, say, see, writeTo } from "./rig.js";

after(() => browser.close());

test("a revoked name is called revoked in a conversation, a route and an alert", async () => {
  const page = await open("office", desktop);
  await page.getByRole("button", { name: "Start" }).click();
  await writeTo(page, "clinic");
  await say(page, "An ambulance is coming");
  await see(page, ".bubble", "The name clinic is revoked");
  await goTo(page, "Friends");
  await page.getByLabel("To the name").fill("clinic");
  await page.getByLabel("To the name").press("Enter");
  await see(page, "#route-note", "The name clinic is revoked");
  await goTo(page, "Alerts");
  await page.getByLabel("Names, one").fill("home\nclinic");
  await page.getByLabel("What to tell them").fill("Boil water");
  await page.getByRole("button", { name: "Alert them" }).press("Enter");
  await see(page, "#sent-alerts li", "Delivered to 1 of 2", "Revoked: clinic.");
  assert.doesNotMatch(await page.locator("#sent-alerts").innerText(), /mistyped/);
});
