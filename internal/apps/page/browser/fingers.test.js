// Pinches, double taps, long messages and a node that is away, on a phone. Each test has a conversation of its own.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { agree, arrive, ask, fresh, moment, press, unread } from "./clinic.js";
import { bodies, browser, complaints, goTo, inspect, kill, open, phone, readAll, say, see, start, voltmesh, writeTo } from "./rig.js";

/** @type {(beginning: string) => Promise<boolean>} */
const isUnread = async (beginning) => (await unread()).some((text) => text.startsWith(beginning));

await ask("clinic", "PUT", "conversations");
after(() => browser.close());
afterEach(async () => {
  for (const context of browser.contexts()) await context.close();
  assert.deepEqual(complaints.splice(0), []);
});

test("a message that a pinch leaves off the screen stays unread", async () => {
  await arrive("home-1", `Filler${"\n.".repeat(9)}`);
  const page = await fresh("home-1");
  await see(page, ".bubble", "Filler");
  await readAll(page);
  const device = await page.context().newCDPSession(page);
  await device.send("Emulation.setPageScaleFactor", { pageScaleFactor: 2 });
  await arrive("home-1", "Help", "--urgent");
  await see(page, ".bubble", "Help");
  await moment();
  assert.ok(await isUnread("Help"));
  await device.send("Emulation.setPageScaleFactor", { pageScaleFactor: 1 });
  await readAll(page);
});

test("a reply does not make a message read whose middle was never in view, and a button does", async () => {
  await arrive("home-2", `Supplies${"\nline".repeat(50)}`);
  const page = await fresh("home-2");
  await see(page, ".bubble", "Supplies");
  await moment();
  await say(page, "Noted");
  await see(page, ".bubble", "Noted", "Delivered");
  await moment();
  assert.ok(await isUnread("Supplies"));
  await inspect(page, "long-unread");
  await press(page, "Mark as read");
  await readAll(page);
});

test("the button for new messages leads through a tall one", async () => {
  await arrive("home-3", `Tall${"\nline".repeat(28)}`);
  await arrive("home-3", "Behind it");
  const page = await fresh("home-3");
  await see(page, "#newer", "Show 2 new messages");
  for (let taps = 0; taps < 3; taps++) {
    await moment();
    if (await page.locator("#newer").isVisible()) await page.locator("#newer").tap();
  }
  await readAll(page);
});

test("a double tap on a row only opens it", async () => {
  const page = await fresh("off-1");
  await say(page, "Send the boat");
  await see(page, ".bubble", "Nobody called off-1");
  await page.getByRole("link", { name: "Back" }).tap();
  const link = page.locator("#peers a", { hasText: "off-1" });
  await link.tap({ trial: true }); // only waits until the list is back, and still
  const row = (await link.boundingBox()) ?? assert.fail();
  // Wherever the row is, Cancel is under the finger.
  await page.evaluate(() =>
    document.styleSheets[0]?.insertRule(".bubble .actions :first-child { position: fixed; inset: 0; width: 100%; height: 100%; }"),
  );
  for (let taps = 0; taps < 2; taps++, await sleep(150)) await page.touchscreen.tap(row.x + 100, row.y + 20);
  await moment();
  await see(page, ".bubble", "Send the boat", "keeps trying");
  await page.touchscreen.tap(row.x + 100, row.y + 20);
  await see(page, ".bubble", "Send the boat", /no longer sent|Cancelled/);
});

test("a search result opens at the message that was found", async () => {
  for (const text of ["First", "The key is under the mat", "Third", "Last"]) await arrive("home-4", `${text}${"\n.".repeat(14)}`);
  const page = await fresh();
  await page.getByLabel("Search").fill("the mat");
  await page.locator("#peers a", { hasText: "home-4" }).tap();
  await moment();
  const { y } = (await page.locator(".bubble", { hasText: "the mat" }).boundingBox()) ?? assert.fail();
  const view = (await page.locator("#scroller").boundingBox()) ?? assert.fail();
  assert.ok(y >= view.y && y < view.y + 50, `it is at ${y}, and the view at ${view.y}`);
});

test("only spaces are not sent, and an alert flags a name that is not found", async () => {
  const page = await fresh("home-5");
  await say(page, " \n ");
  await see(page, "#compose output", "no text");
  assert.deepEqual(await bodies(page), []);
  await page.getByRole("link", { name: "Back" }).tap();
  await goTo(page, "Alerts");
  await page.getByLabel("Names, one").fill("home-5\nhmoe-6");
  await page.getByLabel("What to tell them").fill("  ");
  await press(page, "Alert them");
  await see(page, "#alert output", "no text");
  assert.deepEqual((await ask("clinic", "GET", "alerts")).alerts, []);
  await page.getByLabel("What to tell them").fill("Boil water");
  await press(page, "Alert them");
  await see(page, "#sent-alerts li", "Delivered to 1 of 2", "Not found: hmoe-6.", "mistyped");
});

test("a cancel or a stop that the node does not hear says that it failed", async () => {
  await ask("clinic", "POST", "alerts", { list: "off-3", body: btoa("Stay in") });
  const [page, alerts] = [await fresh("off-2"), await fresh()];
  await say(page, "Take two");
  await see(page, ".bubble", "keeps trying");
  await goTo(alerts, "Alerts");
  await see(alerts, "#sent-alerts li", "Not found: off-3");
  await inspect(alerts, "alert-not-found");
  await kill("clinic");
  try {
    await press(page, "Cancel");
    await see(page, ".bubble", "The cancel failed", "can still arrive", "Try again");
    await inspect(page, "cancel-failed");
    agree(alerts);
    await alerts.locator("#sent-alerts li", { hasText: "Stay in" }).getByRole("button", { name: "Stop" }).tap();
    await see(alerts, "#sent-alerts li", "Stay in", "may not have been stopped");
    await inspect(alerts, "stop-failed");
  } finally {
    await start("clinic");
  }
  await voltmesh("clinic", ["send", "home-1", "Back again", "--wait"]);
  await see(page, "#summary", "connected");
  await see(page, ".bubble", "The cancel failed");
  await press(page, "Cancel");
  await see(page, ".bubble", /no longer sent|Cancelled/);
  assert.equal(await page.getByText("The cancel failed").count(), 0);
});

test("a phone on the Wi-Fi writes mail, cannot erase it, and is shut out when its token is revoked", async () => {
  const token = await voltmesh("clinic", ["token", "add", "phone", "--can", "send,read,metrics"]);
  const page = await (await browser.newContext(phone)).newPage();
  await page.goto(`${await voltmesh("clinic", ["wifi", "on"])}#token=${token}`);
  await writeTo(page, "home-6");
  await say(page, "From the hall");
  await see(page, ".bubble", "Delivered");
  await page.locator("#remove").waitFor({ state: "hidden" });
  const removal = await page.request.delete(new URL("v1/conversations/home-6", page.url()).href, {
    headers: { Authorization: `Bearer ${token}` },
    ignoreHTTPSErrors: true,
  });
  assert.match(await removal.text(), /for the node's owner/);
  await voltmesh("clinic", ["token", "revoke", "phone"]);
  await see(page, "#unlock", "Open this node");
});

test("a node that has lost its disk says why it has no alerts, and then that urgent mail waits", async () => {
  await voltmesh("clinic", ["send", "home-7", "Leave now", "--urgent", "--wait"]);
  while (!(await ask("home-7", "GET", "status")).mail.covered) await sleep(50);
  for (const node of ["home-7", "clinic"]) await kill(node);
  await start("home-7", { wiped: true });
  const page = await open("home-7", phone);
  await see(page, "#warnings", "catching up");
  await goTo(page, "Alerts");
  await see(page, "#alerts-unknown", "cannot show or send");
  await moment();
  await moment();
  assert.equal(await page.locator("#summary").textContent(), "0 of 1 friend connected");
  await see(page, "#warnings", "must first hear from clinic");
  await start("clinic");
  await goTo(page, "Messages");
  await see(page, "#in-inbox", "Urgent mail waits, from clinic", "1 message");
  await inspect(page, "start-urgent");
});
