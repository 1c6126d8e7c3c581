// What a clinic's page says of its mail and its friends is true, and can be seen.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { agree, arrive, ask, fresh, press } from "./clinic.js";
import { bodies, browser, goTo, kill, open, phone, readAll, routeOnce, say, see, start, visit, voltmesh, writeTo } from "./rig.js";

/** @import { Page } from "playwright-core" */

await ask("clinic", "PUT", "conversations");
afterEach(() => Promise.all(browser.contexts().map((each) => each.close())));
after(() => browser.close());

/** @param {Page} page */
const pickPhoto = async (page) =>
  page.locator("#photo").setInputFiles({ name: "a.png", mimeType: "image/png", buffer: await page.screenshot() });

/** @type {(page: Page, list: string, text: string, choices?: string) => Promise<void>} */
async function alert(page, list, text, choices = "") {
  await page.getByLabel("Names, one").fill(list);
  await page.getByLabel("What to tell them").fill(text);
  await page.getByLabel("Choices for an answer").fill(choices);
  await page.getByRole("button", { name: "Alert them" }).press("Enter");
  await see(page, "#sent-alerts li", text);
  await page.waitForFunction(() => document.querySelector("#alert-text:invalid"));
}

test("an inbox that a named reader holds is not called emptied", async () => {
  await arrive("home", "First");
  await voltmesh("clinic", ["inbox", "--reader", "ledger", "--ack"]);
  await arrive("home", "Second");
  const page = await fresh("home");
  await see(page, ".bubble", "Second");
  await readAll(page);
  await page.goto(new URL("#/node", page.url()).href);
  agree(page);
  await press(page, "Empty the inbox");
  await see(page, "#free output", "a named reader", "1 message");
});

test("a cancelled message that never left says so", async () => {
  const page = await fresh("nobody");
  await say(page, "Hello");
  await see(page, ".bubble", "keeps trying");
  await page.getByRole("button", { name: "Cancel" }).press("Enter");
  await see(page, ".bubble", "It never left this node");
});

test("a photo is urgent if that is ticked, and can be enlarged, and a bad one is named", async () => {
  const page = await fresh("home");
  await page.getByLabel("Urgent", { exact: true }).check();
  await page.getByLabel("Message", { exact: true }).fill("The roof");
  await pickPhoto(page);
  await see(page, ".bubble.urgent:has(img)", "Delivered");
  await see(page, "#compose output", "does not go with the photo");
  await page.getByRole("button", { name: "Enlarge" }).press("Enter");
  await page.waitForFunction((width) => document.querySelector("#viewer img")?.clientWidth === width, phone.viewport.width);
  await press(page, "Close");
  await arrive("home", "no picture", "--type", "image/jpeg");
  await see(page, ".bubble", "A photo that cannot be shown");
});

test("a person hears that her photo is not urgent, and once she is removed, of no command", async () => {
  const token = await voltmesh("clinic", ["person", "add", "ana"]);
  const page = await open("clinic", phone, (link) => link.replace(/token=.*/, `token=${token}`));
  await writeTo(page, "home");
  await page.getByLabel("Urgent", { exact: true }).check();
  await pickPhoto(page);
  await see(page, "#compose output", "too large to be urgent");
  await see(page, ".bubble", "Delivered");
  await voltmesh("clinic", ["person", "remove", "ana"]);
  await page.getByText("ask them for a new one").waitFor();
  assert.doesNotMatch(await page.locator("#unlock").innerText(), /voltmesh/);
});

test("a message that was not sent keeps its place, and a full browser says so", async () => {
  const page = await fresh("home");
  await see(page, ".bubble", "Second");
  await routeOnce(page, "**/v1/conversations/home?*", (route) => route.fulfill({ status: 400, json: { error: "no" } }));
  await say(page, "Refused");
  await see(page, ".bubble", "Not sent");
  await arrive("home", "Newer");
  await see(page, ".bubble", "Newer");
  assert.deepEqual((await bodies(page)).slice(-2), ["Refused", "Newer"]);
  await assert.rejects(
    page.evaluate(() => {
      for (let i = 0; ; i++) localStorage.setItem(`filler ${i}`, "x".repeat(2000));
    }),
  );
  await pickPhoto(page);
  await see(page, "#compose output", "no room for more unsent messages");
});

test("the Wi-Fi is offered nothing that it refuses, and a person's route is her node's", async () => {
  const token = await voltmesh("clinic", ["token", "add", "phone", "--can", "send,read,metrics,friends"]);
  const hall = await visit(`${await voltmesh("clinic", ["wifi", "on"])}#token=${token}`, phone);
  await goTo(hall, "Friends");
  await hall.getByRole("button", { name: "Remove home" }).waitFor();
  await hall.locator("#route").waitFor({ state: "hidden" });
  await goTo(hall, "This node");
  await see(hall, "#facts", "clinic");
  await hall.locator("#erase").waitFor({ state: "hidden" });

  const page = await fresh();
  await goTo(page, "Friends");
  await page.getByLabel("To the name").fill("ana@home");
  await page.getByLabel("To the name").press("Enter");
  await see(page, "#shares", "home", "100%");
});

test("no link is promised without an address, and a friend that is back is not called removed and has its mail", async () => {
  const { card } = await ask("home", "GET", "card");
  await voltmesh("clinic", ["send", "home", "Keep this", "--wait"]);
  while (!(await ask("home", "GET", "status")).mail.covered) await sleep(50);
  await kill("home");
  const page = await fresh();
  await page.route("**/v1/friends", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), address: "" } }));
  await page.route("**/v1/card?*", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), address: "" } }));
  await goTo(page, "Friends");
  agree(page);
  await page.getByRole("button", { name: "Remove home" }).press("Enter");
  await see(page, "#friend-list output", "no longer a friend", "make a new one under This node");
  await page.getByLabel("Their card").fill(card);
  await page.getByRole("button", { name: "Add friend" }).press("Enter");
  await see(page, "#add output", "neither card has an address");
  assert.equal(await page.locator("#friend-list output").textContent(), "");
  await start("home", { wiped: true });
  while (!(await ask("home", "GET", "status")).mail.caught_up) await sleep(50);
  assert.match(await voltmesh("home", ["inbox"]), /Keep this/);
});

test("an error does not say that a node is silent once it answers", async () => {
  const page = await fresh();
  await goTo(page, "Friends");
  await page.getByLabel("To the name").fill("home");
  await kill("clinic");
  await page.getByLabel("To the name").press("Enter");
  await see(page, "#route output", "does not answer");
  await see(page, "#summary", "No word");
  await start("clinic");
  await see(page, "#route output", "but does now");
});

test("a stopped alert that may have arrived is not called failed, and a button's error is on its card", async () => {
  await voltmesh("clinic", ["send", "home", "Hello", "--wait"]);
  await kill("home");
  const page = await fresh();
  await goTo(page, "Alerts");
  await alert(page, "home", "Are you dry?", "Yes, No");
  await page.getByRole("button", { name: "Ask the rest again" }).press("Enter");
  await see(page, "#sent-alerts li", "No name is left");
  agree(page);
  await page.getByRole("button", { name: "Stop" }).press("Enter");
  await see(page, "#sent-alerts li", "1 not confirmed");
  await start("home");
});

test("a long roll call keeps its tally when another follows", async () => {
  const page = await fresh();
  await goTo(page, "Alerts");
  await alert(page, Array.from({ length: 1001 }, (_, i) => `home-${i}`).join("\n"), "Is the town safe?", "Safe, Need help, Away");
  await alert(page, "home", "Is the home safe?", "Safe, Need help");
  await see(page, "#sent-alerts li", /Is the town safe.*Need help: 0.*Away: 0/);
});

test("a wide comma parts choices, a double click asks again once, and Stop ends that too", async () => {
  const page = await fresh();
  await goTo(page, "Alerts");
  await alert(page, "home", "Have you water?", "Yes，No");
  await see(page, "#sent-alerts li", /Have you water.*Delivered to 1 of 1.*No: 0.*Yes: 0/);
  await kill("home");
  const card = page.locator("#sent-alerts li", { hasText: "Have you water?" });
  page.on("dialog", (dialog) => dialog.accept());
  await card.getByRole("button", { name: "Ask the rest again" }).evaluate((/** @type {HTMLElement} */ again) => {
    again.click();
    again.click();
  });
  await see(page, "#sent-alerts li", /Have you water.*Asked again/);
  await card.getByRole("button", { name: "Stop" }).press("Enter");
  await card.getByRole("button", { name: "Stop" }).waitFor({ state: "detached" });
  assert.equal(await card.getByText("Asked again").count(), 1);
  await start("home");
});
