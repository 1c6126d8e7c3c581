// People take turns at one phone. Their links hold their tokens, as those that v0.6 has printed do.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browser, goTo, phone, routeOnce, say, see, visit, voltmesh, writeTo } from "./rig.js";

after(() => browser.close());

const [origin = ""] = (await voltmesh("clinic", ["page"])).split("#");
const linkFor = async (/** @type {string} */ name) => `${origin}#token=${await voltmesh("clinic", ["person", "add", name])}`;
const [ana, ben] = [await linkFor("ana"), await linkFor("ben")];

async function anasPhone() {
  const page = await visit(ana, phone);
  await see(page, "#name", "ana@");
  return page;
}

/** @param {import("playwright-core").Page} page */
async function signOut(page) {
  await goTo(page, "This node");
  await page.getByRole("button", { name: "Sign out" }).press("Enter");
  await see(page, "#unlock");
}

/** @type {(page: import("playwright-core").Page, link: string) => Promise<void>} */
async function paste(page, link) {
  await page.getByLabel("Link or token").fill(link);
  await page.getByRole("button", { name: "Open" }).click();
}

test("a link that fails shows nobody's mail, and can be tried again", async () => {
  const page = await anasPhone();
  await routeOnce(page, "**/v1/status", (route) => route.fulfill({ status: 503, json: { code: "catching_up" } }));
  await page.goto(ben);
  await see(page, "#unlock output", "catching up");
  await page.getByRole("button", { name: "Open" }).click();
  await see(page, "#name", "ben@");
  await page.goto("about:blank");
  await page.goto(`${ana}x`);
  await see(page, "#unlock output", "does not open this node");
  await page.reload();
  await see(page, "#unlock");
});

test("a link that was signed out does not open from the history", async () => {
  const page = await anasPhone();
  await signOut(page);
  await page.goto(ana);
  await see(page, "#unlock output", "was signed out");
  await paste(page, ana);
  await see(page, "#name", "ana@");
});

test("a link does not open from the history once the phone has changed hands", async () => {
  const page = await anasPhone();
  await page.goto(ben);
  await see(page, "#name", "ben@");
  await signOut(page);
  await page.goto(ana);
  await see(page, "#unlock output", "was signed out");
});

test("nor does the link of an owner who has handed her phone over", async () => {
  const hall = `${origin}#token=${await voltmesh("clinic", ["token", "add", "hall", "--can", "send,read,metrics"])}`;
  const page = await visit(hall, phone);
  await see(page, "#name", "clinic");
  await page.goto(ben);
  await see(page, "#name", "ben@");
  await page.goto(hall);
  await see(page, "#unlock output", "was signed out");
});

test("Back does not lead to the last person's conversations", async () => {
  const page = await anasPhone();
  await writeTo(page, "lawyer");
  await page.goto(ben);
  await see(page, "#name", "ben@");
  await page.goBack();
  await page.waitForFunction(() => location.hash === "");
  assert.ok(await page.locator("#peer").isHidden());
});

test("signing out leaves another person's unsent message", async () => {
  const page = await anasPhone();
  let down = true;
  await page.route("**/v1/conversations/home?*", (route) => (down ? route.abort() : route.fallback()));
  await writeTo(page, "home");
  await say(page, "Bring insulin");
  await see(page, ".bubble", "Still sending");
  await page.goto(ben);
  await see(page, "#name", "ben@");
  await signOut(page);
  down = false;
  await paste(page, ana);
  await see(page, "#peers", "Bring insulin", "Delivered");
});
