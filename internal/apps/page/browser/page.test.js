// One household's day with the page. Each test goes on from where the one before it ended.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, afterEach, test } from "node:test";
import {
  bodies,
  browser,
  complaints,
  desktop,
  goTo,
  inspect,
  open,
  otherName,
  phone,
  readAll,
  routeOnce,
  say,
  sayBriefly,
  see,
  signal,
  voltmesh,
  writeTo,
} from "./rig.js";

/** @import { Page } from "playwright-core" */

const [home, clinic, ruined] = ["home-12", "clinic-17", "ruined-shelter-north-4"];
const laptop = await open(home, desktop);
const link = await voltmesh(home, ["page"]);
const origin = new URL(link).origin;

after(() => browser.close());
afterEach(() => assert.deepEqual(complaints.splice(0), []));

test("the link signs in, and the token leaves the address", async () => {
  await laptop.getByRole("button", { name: "Start" }).waitFor();
  await see(laptop, "h1", home);
  assert.equal(laptop.url(), `${origin}/`);
  assert.deepEqual(await laptop.context().cookies(), []);
  await inspect(laptop, "welcome");
  await laptop.getByRole("button", { name: "Start" }).click();
});

test("a message is delivered, and answered", async () => {
  await writeTo(laptop, " Clinic-17 ");
  await laptop.getByLabel("Urgent", { exact: true }).check();
  await say(laptop, "We need insulin for two people by tonight.");
  await see(laptop, ".bubble", "insulin", "Urgent", "Delivered");
  assert.equal(await voltmesh(clinic, ["inbox", "--ack"]), `[urgent] ${home}: We need insulin for two people by tonight.`);
  await voltmesh(clinic, ["send", home, "A boat leaves at four. Can someone meet it at the school?"]);
  await see(laptop, ".bubble", "A boat leaves");
  await readAll(laptop);
  await laptop.getByLabel("Message", { exact: true }).fill("Yes, we will be there.");
  await laptop.keyboard.press("Enter");
  await see(laptop, ".bubble", "we will be there", "Delivered");
  assert.equal(await laptop.locator(".bubble", { hasText: "Urgent" }).count(), 1);
});

test("a message waits, and says why it failed", async () => {
  await voltmesh("school", ["send", home, "The hall is open and dry. Bring blankets."]);
  await writeTo(laptop, "farm-3");
  await say(laptop, "Is the road still open?");
  await see(laptop, ".bubble", "road", "Waiting", "Nobody called farm-3 has been found");
  await sayBriefly(laptop, "Call us");
  await see(laptop, ".bubble", "Call us", "Not confirmed", "Time ran out", "Nobody called farm-3");
  await inspect(laptop, "failed");
  await laptop.getByRole("link", { name: clinic }).click();
  await see(laptop, "#peers a", "school", "1 new");
  await inspect(laptop, "desktop");
});

test("a second device shows everything, also after a program has taken the mail", async () => {
  assert.match(await voltmesh(home, ["inbox", "--ack"]), /A boat leaves.*\n.*blankets/);
  const mobile = await open(home, phone);
  await see(mobile, "#peers a", "school", "1 new");
  await see(mobile, "#peers a", clinic, "Delivered"); // it was read on the laptop
  await inspect(mobile, "phone-list");
  await mobile.getByRole("link", { name: clinic }).click();
  await see(mobile, ".bubble", "we will be there", "Delivered");
  assert.deepEqual(await bodies(mobile), await bodies(laptop));
  await inspect(mobile, "phone-thread");
  await say(mobile, "From the phone");
  await see(laptop, ".bubble", "From the phone", "Delivered");
  await mobile.getByRole("link", { name: "Back" }).click();
  await see(mobile, "#peers a", clinic, "Delivered");
  await mobile.context().close();
});

test("a broken connection and a reload neither lose nor double a message", async () => {
  await voltmesh(clinic, ["inbox", "--ack"]);
  const mobile = await open(home, phone);
  await writeTo(mobile, clinic);
  await see(mobile, ".bubble", "From the phone");
  await mobile.route("**/v1/conversations?*", (route) => route.abort());
  await mobile.reload();
  let offers = 0;
  await mobile.route("**/v1/conversations/*", async (route) => {
    if (++offers <= 2) await route.fetch(); // the node takes it, and its answer is lost
    await route.abort();
  });
  await say(mobile, "apples");
  await say(mobile, "pears");
  await see(mobile, "#warnings", "The node does not answer");
  while (offers < 3) await mobile.waitForEvent("requestfailed");
  await see(mobile, ".bubble", "apples", "Still sending");
  await inspect(mobile, "phone-offline");
  await mobile.unrouteAll({ behavior: "wait" });
  await mobile.reload();
  await see(mobile, ".bubble", "pears", "Delivered");
  assert.deepEqual((await bodies(mobile)).slice(-3), ["From the phone", "apples", "pears"]);
  assert.equal(await voltmesh(clinic, ["inbox", "--ack"]), `${home}: apples\n${home}: pears`);
  await mobile.context().close();
});

test("cancelling a message whose answer was lost gives its true result", async () => {
  const mobile = await open(home, phone);
  await writeTo(mobile, clinic);
  await see(mobile, ".bubble", "pears");
  await mobile.route("**/v1/conversations?*", (route) => route.abort());
  await mobile.reload();
  await mobile.route("**/v1/conversations/**", async (route) => {
    if (route.request().postData() === "plums" && !route.request().url().includes("cancel")) await route.fetch();
    await route.abort();
  });
  for (const text of ["figs", "plums"]) {
    await say(mobile, text);
    const bubble = mobile.locator(".bubble", { hasText: text });
    if (text === "plums") await see(laptop, "#peers a", "plums", "Delivered");
    await bubble.getByRole("button", { name: "Cancel" }).click();
    await see(mobile, ".bubble", text, "Cancelling");
    if (text === "plums") break;
    await routeOnce(mobile, "**/cancel?*", (route) => route.continue());
    await see(mobile, ".bubble", "figs", "Not sent", "never took it");
  }
  await mobile.unrouteAll({ behavior: "wait" });
  await see(mobile, ".bubble", "plums", "Delivered", "too late to cancel");
  await inspect(mobile, "phone-cancel");
  assert.equal(await voltmesh(clinic, ["inbox", "--ack"]), `${home}: plums`);
  await mobile.context().close();
});

test("a body stays text, and fits a phone", async () => {
  const texts = ['<img src="x" onerror="document.title=1"><b>bold</b> &amp;', "w".repeat(900), "سلام\n\u202eline two 🌧️"];
  for (const text of texts) await voltmesh("harbor", ["send", home, text]);
  await voltmesh("harbor", ["send", home], new Uint8Array([0xff, 0, 1]));
  const mobile = await open(home, phone);
  await writeTo(mobile, "harbor");
  await see(mobile, ".bubble", "not text");
  assert.deepEqual(await bodies(mobile), [...texts, "Data that is not text (3 bytes)"]);
  assert.equal(await mobile.locator("main img, .body b").count(), 0);
  for (const [i, bubble] of (await mobile.locator(".bubble").all()).entries()) {
    // Each part of each message rests on the screen, from one call for the status to the next.
    for (const block of /** @type {ScrollLogicalPosition[]} */ (i === 1 ? ["start", "center", "end"] : ["start"])) {
      await bubble.evaluate((each, block) => each.scrollIntoView({ block }), block);
      await mobile.waitForResponse("**/v1/status");
      await mobile.waitForResponse("**/v1/status");
    }
  }
  await readAll(mobile);
  await mobile.locator("#newer").waitFor({ state: "hidden" });
  await mobile.getByRole("log").evaluate((log) => log.scrollTo(0, 0));
  await voltmesh("harbor", ["send", home, "while you read"]);
  await mobile.getByRole("button", { name: "Show 1 new message" }).click();
  await mobile.locator("#newer").waitFor({ state: "hidden" });
  await readAll(mobile);
  await say(mobile, "é".repeat(32 * 1024 + 1));
  await see(mobile, "#compose output", "too long");
  await inspect(mobile, "phone-text");
  const [log, newest] = await Promise.all([mobile.getByRole("log").boundingBox(), mobile.locator(".bubble").last().boundingBox()]);
  assert.ok(log && newest && newest.y + newest.height <= log.y + log.height, "the draft covers the newest message");
  await mobile.context().close();
});

test("the split adds up", async () => {
  await laptop.getByRole("link", { name: "Route" }).click();
  await see(laptop, "#shares", /harbor|school/);
  const percents = (await laptop.locator("#shares span").allTextContents()).map((text) => Number.parseInt(text, 10));
  assert.ok(Math.abs(percents.reduce((a, b) => a + b) - 100) <= 1, String(percents));
  await inspect(laptop, "route");
  await laptop.getByLabel("To the name").fill("farm-3");
  await laptop.getByRole("button", { name: "Show" }).click();
  await see(laptop, "#route-note", "No way to farm-3");
});

test("a slow first look at the card does not wipe what a later press has said", async () => {
  const shelter = await open("shelter-4", phone);
  /** @type {import("playwright-core").Route} */
  const held = await new Promise((hold, fail) => {
    routeOnce(shelter, "**/code", async (route) => hold(route))
      .then(() => goTo(shelter, "Friends"))
      .catch(fail);
  });
  await shelter.getByRole("button", { name: "Copy card" }).click();
  await see(shelter, "#give output", "Copied");
  await held.fulfill({ response: await held.fetch() });
  await shelter.locator("#card-code img:visible").waitFor();
  await inspect(shelter, "phone-card");
  assert.equal(await shelter.locator("#give output").textContent(), "Copied.");
  await shelter.context().close();
});

test("two nodes become friends by their pages", async () => {
  const shelter = await open("shelter-4", phone);
  await see(shelter, "#warnings", "no friends yet");
  await goTo(shelter, "Friends");
  /** @type {(from: Page, to: Page) => Promise<void>} */
  const give = async (from, to) => {
    await from.getByRole("button", { name: "Copy card" }).click();
    await see(from, "#give output", "Copied");
    const card = await from.getByLabel("Card", { exact: true }).inputValue();
    await to.getByLabel("Their card").fill(card.slice(0, -20));
    await to.getByRole("button", { name: "Add friend" }).click();
    await see(to, "#add output", "cut short");
    await to.getByLabel("Their card").fill(`Here is mine:\n${card.replace(/.{60}/g, "> $&\n")} thanks`);
    await to.getByRole("button", { name: "Add friend" }).click();
    await see(to, "#add output", "is now a friend");
  };
  await give(shelter, laptop);
  await see(laptop, "#links li", "shelter-4", "Not connected");
  await laptop.getByRole("heading", { name: "Friends" }).scrollIntoViewIfNeeded();
  await inspect(laptop, "friends");
  await give(laptop, shelter);
  await see(shelter, "#links li", home, "ms away");
  await inspect(shelter, "phone-friends");
  await shelter.context().close();
});

test("without the token the page shows nothing, and a wrong link does no harm", async () => {
  const stranger = await open(home, phone, (link) => `${link}x`);
  await see(stranger, "#unlock output", "does not open this node");
  assert.doesNotMatch(await stranger.content(), /home-12/);
  await inspect(stranger, "phone-locked");
  await stranger.getByLabel("Link or token").fill(link);
  await stranger.getByRole("button", { name: "Open" }).click();
  await see(stranger, "#peers a", clinic);
  await stranger.goto(`${link}x`);
  await stranger.reload();
  await see(stranger, "#peers a", clinic);
  await goTo(stranger, "This node");
  await inspect(stranger, "phone-node");
  await stranger.getByRole("button", { name: "Sign out" }).click();
  await stranger.getByLabel("Link or token").waitFor();
  assert.equal(await stranger.evaluate(() => localStorage.length), 0);
  await stranger.context().close();
});

test("another site in the same browser can neither frame the page nor call the node", async (t) => {
  const site = createServer((_, response) => response.setHeader("Content-Type", "text/html").end(`<iframe src="${origin}/"></iframe>`));
  t.after(() => site.close());
  await once(site.listen(0, "127.0.0.1"), "listening");
  const other = await laptop.context().newPage();
  await other.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}/`);
  assert.equal(await other.frames()[1]?.locator("#tabs").count(), 0);
  const answered = other.waitForResponse(/v1\/send/);
  const read = await other.evaluate(async (origin) => {
    await fetch(`${origin}/v1/send/clinic-17`, { method: "POST", body: "x", mode: "no-cors", credentials: "include" }).catch(() => {});
    return fetch(`${origin}/healthz`).then(
      () => true,
      () => false,
    );
  }, origin);
  assert.deepEqual([read, (await answered).status()], [false, 401]);
  await other.close();
});

test("under another host name the browser has no token, and with the link all works", async () => {
  const other = await laptop.context().newPage();
  await other.goto(origin.replace("127.0.0.1", otherName));
  assert.equal(await other.evaluate(() => isSecureContext), false);
  await other.getByLabel("Link or token").fill(await voltmesh(home, ["page"]));
  await other.getByRole("button", { name: "Open" }).click();
  await writeTo(other, "school");
  await say(other, "Thank you");
  await see(other, ".bubble", "Thank you", "Delivered");
  await other.close();
});

test("a message that is not confirmed in time is settled later", async (t) => {
  await laptop.goto(`${origin}/#/messages/${clinic}`);
  t.after(() => signal(clinic, "SIGCONT"));
  signal(clinic, "SIGSTOP");
  await sayBriefly(laptop, "Are you there?");
  await see(laptop, ".bubble", "Are you there?", /Not confirmed.*never left this node/);
  signal(clinic, "SIGCONT");
  await see(laptop, ".bubble", "Are you there?", /Delivered|Not delivered/);
  const arrived = (await voltmesh(clinic, ["inbox"])).includes("Are you there?");
  await see(laptop, ".bubble", "Are you there?", arrived ? /Delivered/ : /Not delivered/);
});

test("a waiting message can be cancelled", async (t) => {
  t.after(() => signal(clinic, "SIGCONT"));
  signal(clinic, "SIGSTOP");
  await say(laptop, "Send the boat");
  await laptop.locator(".bubble", { hasText: "Send the boat" }).getByRole("button", { name: "Cancel" }).click();
  await see(laptop, ".bubble", "Send the boat", "Not confirmed", "no longer sent");
  signal(clinic, "SIGCONT");
  await see(laptop, ".bubble", "Send the boat", /Delivered|Cancelled/);
  const arrived = (await voltmesh(clinic, ["inbox"])).includes("Send the boat");
  await see(laptop, ".bubble", "Send the boat", arrived ? /Delivered.*too late/ : /Cancelled.*never will/);
});

test("urgent mail is marked for its reader", async () => {
  await voltmesh(clinic, ["send", home, "Come now", "--urgent"]);
  await see(laptop, ".bubble", "Come now", "Urgent");
});

test("a node that is behind says whom it waits for, and can give that friend up", async () => {
  const page = await open("wiped", phone);
  await see(page, "#warnings", "Mail has stopped", `hear from ${ruined}`);
  await writeTo(page, home);
  await say(page, "Anyone?");
  await see(page, ".bubble", "Still sending", "catching up");
  assert.doesNotMatch(await page.locator("body").innerText(), /voltmesh/);
  await page.getByRole("link", { name: "See what you can do" }).click();
  await see(page, "#silent", `${ruined} has been silent`);
  await inspect(page, "phone-behind");
  const [words, action] = await Promise.all(["span", "button"].map((tag) => page.locator(`#silent ${tag}`).boundingBox()));
  assert.ok(words && action && words.width > action.width && action.y + action.height < phone.viewport.height, "the row is broken");
  page.on("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: `Give up ${ruined}` }).click();
  await page.getByRole("button", { name: `Give up ${ruined}` }).waitFor({ state: "hidden" });
  await page.context().close();
});

test("emptying the inbox loses no message that nobody has seen", async () => {
  const page = await open("harbor", desktop);
  page.on("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Start" }).click();
  await voltmesh(clinic, ["send", "harbor", "need insulin", "--wait"]);
  const bulk = 140;
  for (let i = 0; i < bulk; i++) await voltmesh(home, ["send", "harbor", `${i} ${"x".repeat(60_000)}`, "--wait"]);
  await see(page, "#warnings", "Unread messages fill this page");
  await inspect(page, "full");
  await goTo(page, "This node");
  await page.getByRole("button", { name: "Empty the inbox" }).click();
  await see(page, "#free output", "The rest waits");
  const { mail } = JSON.parse(await voltmesh("harbor", ["status", "--json"]));
  assert.equal(mail.unread, bulk + 1);
  await goTo(page, "Messages");
  await page.reload();
  const copied = await page.evaluate(async () => {
    const answer = await fetch("v1/conversations", { headers: { Authorization: `Bearer ${localStorage.getItem("token")}` } });
    return (await answer.json()).unread - 1;
  });
  assert.ok(copied < bulk, String(copied));
  await see(page, "#peers a", home, `${copied} new`);
  await see(page, "#peers a", clinic, "need insulin");

  // Each message that is read makes room for another, and the rest stay however old they are.
  await page.getByRole("link", { name: home }).click();
  await page.getByRole("button", { name: "Mark as read" }).first().click();
  await see(page, ".bubble", new RegExp(`\\b${copied} x`));
  await page.getByRole("button", { name: "Mark all as read" }).click();
  await see(page, ".bubble", new RegExp(`\\b${bulk - 1} x`));
  assert.ok(await page.locator("#gap").isHidden(), "read messages were dropped far below the budget");
  await page.context().close();
});

test("emptying the inbox keeps the conversations, and erasing them keeps only what waits", async () => {
  laptop.on("dialog", (dialog) => dialog.accept());
  assert.match(await voltmesh(home, ["inbox"]), /harbor/);
  // The inbox is emptied only of what has been read.
  await laptop.evaluate(async () => {
    const headers = { Authorization: `Bearer ${localStorage.getItem("token")}` };
    /** @type {import("../types.js").ConversationPage} */
    const { entries } = await (await fetch("v1/conversations", { headers })).json();
    for (const entry of entries.filter(({ unread }) => unread)) {
      await fetch(`v1/conversations/${entry.with}/read`, { method: "POST", headers, body: JSON.stringify({ ids: [entry.id] }) });
    }
  });
  await goTo(laptop, "This node");
  await laptop.getByRole("button", { name: "Empty the inbox" }).click();
  await see(laptop, "#free output", "emptied");
  assert.equal(await voltmesh(home, ["inbox"]), "");
  await laptop.goto(`${origin}/`);
  await see(laptop, "#peers a", "harbor");
  await goTo(laptop, "This node");
  await laptop.getByRole("button", { name: "Erase conversations" }).click();
  await see(laptop, "#erase output", "erased");
  await goTo(laptop, "Messages");
  await laptop.locator("#peers li:only-child a", { hasText: "farm-3" }).click();
  await see(laptop, ".bubble:only-child", "road", "Waiting");
  await laptop.getByRole("button", { name: "Remove this conversation" }).press("Enter");
  await laptop.locator("#peers a").last().waitFor({ state: "detached" });
  assert.equal(await laptop.locator("#peers a").count(), 0);
});
