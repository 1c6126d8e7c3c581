// The page names the cause of what it shows, and leaves nobody at a dead end.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { agree, ask, fresh, moment, press } from "./clinic.js";
import { browser, goTo, inspect, kill, phone, say, see, start, visit, voltmesh } from "./rig.js";

/** @import { Page } from "playwright-core" */

await ask("clinic", "PUT", "conversations");
afterEach(() => Promise.all(browser.contexts().map((each) => each.close())));
after(() => browser.close());

/** @type {(page: Page, list: string, text: string, choices: string) => Promise<void>} */
async function alert(page, list, text, choices) {
  await goTo(page, "Alerts");
  await page.getByLabel("Names, one").fill(list);
  await page.getByLabel("What to tell them").fill(text);
  await page.getByLabel("Choices for an answer").fill(choices);
  await page.getByRole("button", { name: "Alert them" }).press("Enter");
}

test("a reload, or a step back, returns to the conversation of an enlarged photo", async () => {
  const page = await fresh("home");
  await page.locator("#photo").setInputFiles({ name: "a.png", mimeType: "image/png", buffer: await page.screenshot() });
  await see(page, ".bubble:has(img)", "Delivered");
  await page.getByRole("button", { name: "Enlarge" }).press("Enter");
  await page.reload();
  await page.getByRole("button", { name: "Enlarge" }).press("Enter");
  await page.goto(new URL("#/node", page.url()).href);
  await page.goBack();
  await see(page, "#peer", "home");
});

test("a text for a guest whom this node lacks can go to another name", async () => {
  const page = await fresh("nobody@clinic");
  await say(page, "For Ana");
  await see(page, ".bubble", "Not sent. This node has no person");
  agree(page, undefined, "home");
  await press(page, "Change the name");
  await see(page, "#peer", "home");
  await see(page, ".bubble", "For Ana", "Delivered");
});

test("a question with one choice is queried, and a choice that is too long is called that", async () => {
  const page = await fresh();
  const asked = new Promise((resolve) => page.once("dialog", (dialog) => dialog.dismiss().then(() => resolve(dialog.message()))));
  await alert(page, "home", "Safe?", "Safe");
  assert.match(await asked, /nobody has a button to ask for help/);
  await alert(page, "home", "Safe?", `Safe, ${"very ".repeat(20)}wet`);
  await see(page, "#alert output", "is too long");
  assert.deepEqual((await ask("clinic", "GET", "alerts")).alerts, []);
});

test("a lesser token is told where routes are, and asks for none", async () => {
  const token = await voltmesh("clinic", ["token", "add", "phone", "--can", "send,read,metrics,friends"]);
  const hall = await visit(`${await voltmesh("clinic", ["wifi", "on"])}#token=${token}`, phone);
  await goTo(hall, "Friends");
  await see(hall, "#route-elsewhere", "voltmesh page");
  let asked = 0;
  hall.on("request", (request) => request.url().includes("/v1/split") && asked++);
  await hall.goto(new URL("#/friends/home", hall.url()).href);
  await moment();
  assert.equal(asked, 0);
  await hall.route("**/v1/bulletins", async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), may_send: true } }),
  );
  await hall.reload();
  await goTo(hall, "Alerts");
  await see(hall, "#bulletin-elsewhere", "voltmesh page");
  await hall.unrouteAll({ behavior: "ignoreErrors" });

  const owner = await fresh();
  await goTo(owner, "Friends");
  await see(owner, "#route");
  assert.ok(await owner.locator("#route-elsewhere").isHidden());
});

test("a name that has had mail is not called mistyped after a restart", async () => {
  await kill("home");
  const page = await fresh("home");
  await say(page, "Are you there?");
  await see(page, ".bubble", "Are you there?", "keeps trying");
  await kill("clinic");
  await start("clinic");
  const owner = await fresh();
  await goTo(owner, "This node");
  await see(owner, "#outbox", /It has waited for (under a minute|(about|at least) \d+ second)/);
  while ((await ask("clinic", "GET", "outbox")).messages?.[0]?.waiting_for !== "name") await moment();
  await page.reload();
  await moment();
  await moment();
  const bubble = page.locator(".bubble", { hasText: "Are you there?" });
  assert.match(await bubble.innerText(), /There is no answer from home/);
  assert.equal(await bubble.getByRole("button", { name: "Change the name" }).count(), 0);
});

test("a stopped alert counts its names under the word that lists them", async () => {
  const page = await fresh();
  await alert(page, "home", "Boil the water", "");
  await see(page, "#sent-alerts li", "Boil the water");
  agree(page);
  await page.getByRole("button", { name: "Stop" }).press("Enter");
  await see(page, "#sent-alerts li", "Stopped");
  await start("home");
  await page.getByRole("button", { name: "Show names" }).press("Enter");
  await see(page, "#sent-alerts li", "1 cancelled", "Cancelled (1)");
});

test("a node that has lost its disk and lists no friend names no command", async () => {
  await voltmesh("clinic", ["friend", "remove", "home"]);
  await kill("home");
  await kill("clinic");
  await start("clinic", { wiped: true });
  const page = await fresh();
  await see(page, "#warnings", "Mail has stopped");
  for (const text of await page.locator("#warnings p").allInnerTexts()) assert.doesNotMatch(text, /voltmesh|(^|\. )[a-z]/);
  await inspect(page, "friendless");
});
