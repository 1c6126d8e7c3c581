// What a clinic must not miss: mail behind a photo, a failure after an erasure, and the last of several bulletins.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { agree, arrive, ask, fresh, moment, press, unread } from "./clinic.js";
import { browser, complaints, goTo, inspect, kill, open, phone, readAll, say, see, start, voltmesh, writeTo } from "./rig.js";

/** @import { Page } from "playwright-core" */

await ask("clinic", "PUT", "conversations");
afterEach(async () => {
  await Promise.all(browser.contexts().map((each) => each.close()));
  // Under a debugger, Chromium reports a photo that is drawn again from its cache as a blocked connection, and shows it.
  assert.deepEqual(
    complaints.splice(0).filter((each) => !each.startsWith("Connecting to 'blob:")),
    [],
  );
});
after(() => browser.close());

/** @type {(page: Page, hash: string) => Promise<unknown>} */
const go = (page, hash) => page.goto(new URL(hash, page.url()).href);

/** @type {(page: Page, meanwhile?: () => Promise<unknown>) => Promise<void>} */
async function erase(page, meanwhile) {
  await go(page, "#/node");
  agree(page, meanwhile);
  await press(page, "Erase conversations");
  await see(page, "#erase output", "are erased");
}

test("nothing is read behind an enlarged photo, which fits the phone and leaves the red bar in sight", async () => {
  const page = await fresh("home");
  await page.setViewportSize({ width: 1200, height: 900 });
  const buffer = await page.screenshot();
  await page.setViewportSize(phone.viewport);
  await page.getByLabel("Urgent", { exact: true }).check();
  await page.locator("#photo").setInputFiles({ name: "a.png", mimeType: "image/png", buffer });
  await see(page, ".bubble.urgent", "Delivered");
  assert.equal(await page.getByLabel("Urgent", { exact: true }).isChecked(), false);
  await page.getByRole("button", { name: "Enlarge" }).press("Enter");
  await arrive("home", "The roof is gone", "--urgent");
  for (let i = 0; i < 10; i++) await arrive("home", `More ${i}`);
  await page.locator("#alarm a").tap({ trial: true });
  await moment();
  assert.equal((await unread()).length, 11);
  const { x = -1, y = -1, width = 0, height = 0 } = (await page.locator("#viewer img").boundingBox()) ?? {};
  assert.ok(x >= 0 && y >= 0 && x + width <= phone.viewport.width && y + height <= phone.viewport.height);
  await inspect(page, "enlarged");

  await erase(await fresh());
  assert.equal((await unread()).length, 11);
  await page.goBack();
  await page.locator("#viewer").waitFor({ state: "hidden" });
  await see(page, "#peer", "home");
  await page.locator("#alarm a").tap();
  await page.locator("#alarm a").waitFor({ state: "detached" });
});

test("the red bar closes a photo, and an urgent row opens at its urgent message", async () => {
  for (let i = 0; i < 15; i++) await arrive("shop", `Stock ${i}`);
  await arrive("shop", "Fire", "--urgent");
  const page = await fresh();
  await page.locator("#peers a.urgent").tap();
  await page.locator("#alarm a").waitFor({ state: "detached" });
  assert.ok((await unread()).includes("Stock 0"));

  await page.locator("#photo").setInputFiles({ name: "a.png", mimeType: "image/png", buffer: await page.screenshot() });
  await see(page, ".bubble:has(img)", "Delivered");
  await page.getByRole("button", { name: "Enlarge" }).press("Enter");
  await arrive("shop", "Smoke", "--urgent");
  await page.locator("#alarm a").tap();
  await page.locator("#alarm a").waitFor({ state: "detached" });
  assert.equal(
    await page.locator(".bubble img").evaluate((/** @type {HTMLImageElement} */ photo) => photo.naturalWidth),
    phone.viewport.width,
  );
});

test("a message that fails after an erasure, or while the page asks about that, stays in sight", async () => {
  const page = await fresh();
  const sayTo = (/** @type {string} */ name, /** @type {string} */ deadline) =>
    ask("clinic", "POST", `conversations/${name}?deadline=${deadline}`, "Hello");
  const [later, meanwhile] = [await sayTo("later", "1h"), await sayTo("meanwhile", "5s")];
  await see(page, "#peers a", "meanwhile");
  await erase(page, async () => {
    while ((await ask("clinic", "GET", `sent/${meanwhile.id}`)).state !== "failed") await sleep(100);
  });
  await goTo(page, "Messages");
  await see(page, "#peers a", "meanwhile", "1 failed");
  await see(page, "#peers a", "later", "Waiting");
  await ask("clinic", "POST", `sent/${later.id}/cancel`);

  await sayTo("soon", "3s");
  await erase(page);
  await see(await fresh(), "#peers a", "soon", "1 failed");
  await moment();
  const question = page.waitForEvent("dialog").then(async (dialog) => (await dialog.accept()) ?? dialog.message());
  await press(page, "Erase conversations");
  assert.match(await question, /have failed, and are erased too: soon/);
  await goTo(page, "Messages");
  await page.locator("#peers a", { hasText: "soon" }).waitFor({ state: "detached" });
});

test("a cancelled message that never left is not called a failure", async () => {
  const page = await fresh("nobody");
  await say(page, "Hello");
  await see(page, ".bubble", "Nobody called");
  await page.getByRole("button", { name: "Cancel" }).press("Enter");
  await see(page, ".bubble", "Cancelled", "never left");
  assert.equal(await page.locator(".bubble .bad").count(), 0);
  await go(page, "#/messages");
  await see(page, "#peers a", "nobody", "Cancelled");
});

/** @type {(page: Page, text: string) => Promise<void>} */
async function leaveWithFriend(page, text) {
  await say(page, text);
  await page.locator(".bubble", { hasText: text }).getByRole("button", { name: "Let friends carry it" }).press("Enter");
  await see(page, ".bubble", text, "Safe to switch off");
}

test("“Safe to switch off” goes with the very tap that sends or cancels a message", async () => {
  while (!(await ask("home", "GET", "status")).settled) await sleep(100);
  await kill("home");
  const page = await fresh("home");
  await leaveWithFriend(page, "First");
  /** @param {string} name */
  const safeAfter = (name) =>
    page
      .getByRole("button", { name, exact: true, disabled: false })
      .last()
      .evaluate((/** @type {HTMLElement} */ button) => {
        const before = document.body.textContent.includes("Safe to switch off");
        button.click();
        return [before, document.body.textContent.includes("Safe to switch off")];
      });
  await page.getByLabel("Message", { exact: true }).fill("Second");
  assert.deepEqual(await safeAfter("Send"), [true, false]);
  await page.getByRole("button", { name: "Let friends carry it" }).press("Enter");
  await see(page, ".bubble", "Second", "Safe to switch off");
  await kill("shop");
  assert.deepEqual(await safeAfter("Cancel"), [true, false]);
  await see(page, ".bubble", "Second", "shop may still deliver it");
  assert.equal(await page.getByText("Safe to switch off").count(), 0);
});

test("a removed conversation keeps a message that a friend may still deliver, and says when it has", async () => {
  const page = await fresh("home");
  agree(page);
  await page.getByRole("button", { name: "Remove this conversation" }).press("Enter");
  await see(page, "#compose output", "but for 1 message");
  await see(page, ".bubble", "First", "may have arrived", "shop may still deliver it");
  assert.deepEqual(await page.locator(".mine .body").allTextContents(), ["First"]);
  await inspect(page, "removed-but-carried");
  await kill("clinic");
  await start("shop");
  await start("home");
  while (!(await voltmesh("home", ["inbox"])).includes("First")) await sleep(100);
  await start("clinic");
  await see(page, ".bubble", "First", "Delivered", "too late to cancel");
  agree(page);
  await page.getByRole("button", { name: "Remove this conversation" }).press("Enter");
  await page.waitForURL(/#\/messages$/);
});

test("mail that waited for Start is not called late", async () => {
  await voltmesh("clinic", ["send", "shop", "On time", "--wait"]);
  await sleep(3000);
  const page = await open("shop", phone);
  // Nobody waits five minutes for a test, so each second of delay counts as two minutes.
  await page.route("**/v1/conversations?*", async (route) => {
    const json = await (await route.fetch({ timeout: 0 })).json();
    for (const entry of json.entries) entry.delay_s = 120 * (entry.delay_s ?? 0);
    await route.fulfill({ json });
  });
  await page.reload();
  await press(page, "Start");
  await writeTo(page, "clinic");
  await readAll(page);
  await see(page, ".bubble", "On time");
  assert.doesNotMatch(await page.locator(".bubble", { hasText: "On time" }).innerText(), /late/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("with large text the tabs do not overlap, and a long name takes one line", async () => {
  const page = await fresh();
  await page.evaluate(() => document.documentElement.style.setProperty("font-size", "200%"));
  const tabs = page.getByRole("navigation").getByRole("link");
  assert.deepEqual(
    await tabs.evaluateAll((all) => all.filter((tab) => tab.scrollWidth > tab.clientWidth).map((tab) => tab.textContent)),
    [],
  );
  await inspect(page, "large-text");
  await writeTo(page, "a".repeat(63));
  assert.ok(((await page.locator("#peer").boundingBox())?.height ?? 0) < 60);
});

test("a small screen counts the bulletins that it has no room for", async () => {
  const ids = [];
  for (const text of ["Leave the shore now, and go up to the school", "Boil all water before you drink it", "The bridge is closed"])
    ids.push(await voltmesh("clinic", ["bulletin", text]));
  const page = await open("home", { ...phone, viewport: { width: 360, height: 640 } });
  await see(page, "#more-bulletins", "3 bulletins above, 3 unread");
  await inspect(page, "three-bulletins");
  await page.getByRole("button", { name: "I have read it" }).first().press("Enter");
  await see(page, "#more-bulletins", "2 unread");
  for (const id of ids) await voltmesh("clinic", ["bulletin", "--withdraw", id]);
  await page.locator("#more-bulletins").waitFor({ state: "hidden" });
});

test("a bulletin can be withdrawn when the rate allows no other", async () => {
  const [page, home] = [await fresh(), await open("home", phone)];
  let id = await voltmesh("clinic", ["bulletin", "Wrong"]);
  await assert.rejects(async () => {
    for (let i = 0; i < 20; i++) id = await voltmesh("clinic", ["bulletin", "Wrong again", "--replace", id]);
  }, /one a minute/);
  await see(home, "#bulletins", "Wrong again");
  await goTo(page, "Alerts");
  await moment();
  agree(page);
  await press(page, "Withdraw");
  await home.locator("#bulletins").waitFor({ state: "hidden" });
});
