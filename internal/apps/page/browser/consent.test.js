// A browser's consent to the node's own certificate runs out while a page is open.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browser, inspect, kill, launch, patience, phone, see, start, voltmesh } from "./rig.js";

const wary = await launch();
after(() => Promise.all([browser.close(), wary.close()]));

test("a page that the browser no longer lets connect says to reload it, and that brings the mail", async () => {
  const link = `${await voltmesh("home", ["wifi", "on"])}#token=${await voltmesh("home", ["person", "add", "ana"])}`;
  const page = await (await wary.newContext(phone)).newPage();
  page.context().setDefaultTimeout(patience);
  const settings = await page.context().newCDPSession(page);
  const consent = (/** @type {boolean} */ ignore) => settings.send("Security.setIgnoreCertificateErrors", { ignore });
  const refusal = (/** @type {boolean} */ ofPage) =>
    page.waitForEvent("requestfailed", (each) => each.isNavigationRequest() === ofPage && /ERR_CERT/.test(each.failure()?.errorText ?? ""));
  await consent(true);
  await page.goto(link);
  await see(page, "body", "ana@home");

  await consent(false);
  await kill("home"); // so that the page needs a new connection
  await start("home");
  await voltmesh("office", ["send", "ana@home", "come now", "--urgent", "--wait"]);
  await refusal(false);
  await see(page, "#warnings p", "does not answer", "reload this page");
  await inspect(page, "lapsed-consent");
  await Promise.all([refusal(true), page.getByRole("button", { name: "Reload" }).click()]);
  await page.locator("#details-button").click();
  await page.locator("#proceed-link").click();
  await see(page, "body", "come now");
  assert.doesNotMatch(await page.locator("#warnings").innerText(), /reload/);
});
