// A clinic asks a home whether it is safe. No call for help may hide behind an earlier answer.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { choiceIn } from "../files/choices.js";
import { ask, fresh, moment, press } from "./clinic.js";
import { browser, complaints, goTo, inspect, listen, open, phone, readAll, say, see, voltmesh, writeTo } from "./rig.js";

after(() => browser.close());
for (const node of ["clinic", "home"]) await ask(node, "PUT", "conversations");
const [clinic, home] = [await fresh(), await open("home", phone)];
await goTo(clinic, "Alerts");

/** @param {string} name */
const choice = (name) => home.locator(".choices").getByRole("button", { name, exact: true });

/** @returns {Promise<string[]>} */
async function unreadIds() {
  /** @type {import("../types.js").ConversationPage} */
  const { entries } = await ask("clinic", "GET", "conversations");
  return entries.filter(({ unread }) => unread).map(({ id }) => id);
}

/** Has the home answer Safe, and the clinic read all that it has written. */
async function beSafe() {
  await choice("Safe").press("Enter");
  await see(clinic, ".tally", "Safe: 1");
  await ask("clinic", "POST", "conversations/home/read", { ids: await unreadIds() });
  await clinic.locator("#alarm a").waitFor({ state: "detached" });
  await clinic.evaluate(() => document.body.classList.remove("rang"));
}

test("the page takes a text for the same choice as the tally does", async () => {
  /** @type {{ ask: string[], means: Record<string, string[]> }[]} */
  const questions = JSON.parse(await readFile(new URL("../../tally/testdata/choices.json", import.meta.url), "utf8"));
  for (const question of questions)
    for (const [want, texts] of Object.entries(question.means))
      for (const text of texts) assert.equal(choiceIn(question, text) ?? "", want, text);
});

test("Enter among the choices sends nothing, and a choice cannot be given twice", async () => {
  await clinic.getByLabel("Names, one").fill("home\nshop");
  await clinic.getByLabel("What to tell them").fill("Are you safe?");
  const choices = clinic.getByLabel("Choices for an answer");
  await choices.fill("Safe");
  await choices.press("Enter");
  await choices.fill("Safe, safe");
  await press(clinic, "Alert them");
  await see(clinic, "#alert output", "given twice");
  await choices.fill(`Safe, ${"help ".repeat(20)}`);
  await press(clinic, "Alert them");
  await see(clinic, "#alert output", /is too long: .* may have 64\.$/);
  assert.deepEqual((await ask("clinic", "GET", "alerts")).alerts, []);
  await choices.fill("Safe, Need help");
  await press(clinic, "Alert them");
  await see(clinic, "#roll-calls", "Are you safe?", "Not answered 2");
  await listen(clinic);
  await writeTo(home, "clinic");
});

test("a choice counts whatever its punctuation and emoji, and a call for help rings", async () => {
  for (const text of ["Need help!", "need  help 🆘"]) {
    await beSafe();
    await say(home, text);
    await see(clinic, ".tally", "Need help: 1");
    await see(clinic, "#alarm", "Need help: home");
    await see(clinic, "body.rang");
  }
});

test("any other text lists the home with those who may need help, and the home is told", async () => {
  for (const text of ["Safe?", "I need help"]) {
    await beSafe();
    await say(home, text);
    await see(clinic, ".tally", "May need help: 1", "home has written since “Safe”");
    await see(clinic, ".tally", "Safe: 0");
    await see(clinic, "#alarm", "May need help: home", text);
    await see(clinic, "body.rang");
    await see(home, ".bubble.mine:last-child", text, "does not count", "those who may need help");
  }
  await inspect(home, "written-since");
  await clinic.locator("#roll-calls").scrollIntoViewIfNeeded();
  await inspect(clinic, "roll-calls");
  await press(clinic, "See who");
  await inspect(clinic, "may-need-help");
  await press(clinic, "Hide names");
});

test("so does a choice that is typed after a later message, and the warning stays with the choices", async () => {
  await beSafe();
  await voltmesh("clinic", ["send", "home", "Stay indoors", "--wait"]);
  await see(home, ".bubble", "Stay indoors");
  await say(home, "Need help");
  await see(clinic, ".tally", "May need help: 1");
  await home.reload();
  await see(home, ".bubble.mine:last-child", "does not count", "those who may need help", "Are you safe?");
  await home.locator(".bubble.mine:last-child").getByRole("button", { name: "Need help" }).tap();
  await see(clinic, ".tally", "Need help: 1");
  await home.getByText("does not count").waitFor({ state: "detached" });
});

test("a second choice that is tapped at once counts, or the page asks", async () => {
  /** @type {string[]} */
  const asked = [];
  home.on("dialog", (dialog) => asked.push(dialog.message()) && dialog.accept());
  for (const apart of [100, 10]) {
    await beSafe();
    await moment();
    await home.evaluate(async (apart) => {
      /** @type {(x: number) => Event[]} made beforehand, so that they bear one time */
      const tap = (clientX) =>
        ["pointerdown", "click"].map((type) => new PointerEvent(type, { bubbles: true, cancelable: true, detail: 1, clientX }));
      for (const [i, events] of [tap(0), tap(apart)].entries()) {
        for (const event of events) document.querySelectorAll(".choices button:enabled")[i]?.dispatchEvent(event);
        await new Promise((wake) => setTimeout(wake, 300));
      }
    }, apart);
    await see(clinic, ".tally", "Need help: 1");
  }
  assert.deepEqual(asked, ["Answer “Need help”?"]);
});

test("a call for help rings in a hidden tab, with a notification and the red bar, until it is read", async () => {
  await beSafe();
  const hidden = await fresh();
  await listen(hidden);
  await hidden.locator("h1").tap();
  await moment();
  await hidden.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true, configurable: true });
    class Shown {
      static permission = "granted";
      constructor(/** @type {string} */ title) {
        document.body.dataset.notified = title;
      }
    }
    Object.assign(globalThis, { Notification: Shown });
  });
  await choice("Need help").press("Enter");
  await see(hidden, 'body.rang[data-notified="Need help, from home"] #alarm', "Need help: home");
  assert.match(await hidden.title(), /^Urgent/);
  await hidden.evaluate(() => Object.defineProperty(document, "hidden", { value: false }));
  await hidden.locator("#alarm a").tap();
  await readAll(hidden);
  await hidden.locator("#alarm a").waitFor({ state: "detached" });
});

test("without conversations the red bar leads to the tally", async () => {
  await beSafe();
  await clinic.evaluate(() => {
    location.hash = "#/node";
  });
  await ask("clinic", "DELETE", "conversations");
  await choice("Need help").press("Enter");
  await see(clinic, "body.rang #alarm", "Need help: home");
  await clinic.locator("#alarm a").tap();
  await see(clinic, ".tally", "Need help: 1");
  await clinic.locator("#alarm a").waitFor({ state: "detached" });
  assert.deepEqual(complaints, []);
});

test("a home that writes and has never answered may need help, and is told", async () => {
  for (const node of ["clinic", "shop"]) await ask(node, "PUT", "conversations");
  await voltmesh("clinic", ["send", "shop", "The bridge is closed", "--wait"]);
  const shop = await open("shop", phone);
  await writeTo(shop, "clinic");
  await see(shop, ".bubble", "The bridge is closed");
  await say(shop, "Need help!");
  await see(clinic, ".tally", "May need help: 1", "shop wrote without choosing");
  await see(clinic, "#alarm", "May need help: shop", "Need help!");
  await see(shop, ".bubble.mine:last-child", "does not count", "those who may need help");
});

test("each guest's message stays in the red bar until it is read, and the summary outlasts Stop", async () => {
  await ask("clinic", "POST", "conversations/shop/read", { ids: await unreadIds() });
  await ask("clinic", "POST", "conversations/home/read", { ids: await unreadIds() });
  for (const name of ["ana", "bob"]) await voltmesh("shop", ["person", "add", name]);
  await voltmesh("shop", ["send", "--person", "ana", "clinic", "chest pain", "--wait"]);
  await voltmesh("shop", ["send", "--person", "bob", "clinic", "all good", "--wait"]);
  const page = await fresh();
  await see(page, "#alarm", "ana@shop, and 1 more", "chest pain");
  await writeTo(page, "bob@shop");
  await readAll(page);
  await see(page, "#alarm", "ana@shop", "chest pain");

  const [{ id }] = (await ask("clinic", "GET", "alerts")).alerts;
  await page.route("**/v1/alerts/*", async (route) =>
    route.fulfill({ json: { ...(await ask("clinic", "GET", `alerts/${id}`)), cancelled: true } }),
  );
  await page.evaluate(() => location.assign("#/alerts"));
  await see(page, "#sent-alerts", "Stopped");
  await see(page, "#roll-calls", "Are you safe?", "May need help");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
