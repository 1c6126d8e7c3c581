// A clinic's day with the page, on a phone. Each test goes on from where the one before it ended.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import {
  bodies,
  browser,
  complaints,
  goTo,
  inspect,
  open,
  phone,
  readAll,
  routeOnce,
  say,
  sayBriefly,
  see,
  voltmesh,
  writeTo,
} from "./rig.js";

const page = await open("clinic", phone);
page.on("dialog", (dialog) => dialog.accept(dialog.type() === "prompt" ? " Home-4 " : undefined));
await page.addInitScript(() => {
  const start = OscillatorNode.prototype.start;
  OscillatorNode.prototype.start = function (when) {
    document.documentElement.dataset.rang = "yes";
    start.call(this, when);
  };
});
await page.reload();

after(() => browser.close());
afterEach(() => assert.deepEqual(complaints.splice(0), []));

/** @type {(home: number, text: string, ...flags: string[]) => Promise<string>} */
const arrive = (home, text, ...flags) => voltmesh(`home-${home}`, ["send", "clinic", text, "--wait", ...flags]);
const rows = () => page.locator("#peers a > b:first-child").allTextContents();
const back = () => page.getByRole("link", { name: "Back" }).click();
/** @param {string} name */
const press = (name, on = page) => on.getByRole("button", { name, exact: true }).click();

const entriesAtNode = () =>
  page.evaluate(async () => {
    const answer = await fetch("v1/conversations", { headers: { Authorization: `Bearer ${localStorage.getItem("token")}` } });
    /** @type {import("../types.js").ConversationPage} */
    const { entries } = await answer.json();
    return entries;
  });

/** @returns {Promise<string[]>} the texts that the node holds to be unread */
const unreadAtNode = async () => (await entriesAtNode()).filter(({ unread }) => unread).map(({ body }) => atob(body ?? ""));

test("urgent and unread conversations come first, are marked, and can be searched", async () => {
  await press("Start");
  await arrive(1, "Is the pharmacy open?");
  await arrive(2, "Father has chest pain", "--urgent");
  await arrive(3, "The baby is coming", "--urgent");
  for (let i = 1; i <= 20; i++) await arrive(2, `Follow-up ${i}`);
  for (let home = 4; home <= 12; home++) await arrive(home, `All is well at number ${home}`);
  await see(page, "#peers a", "home-12");
  await page.getByRole("link", { name: "home-12" }).click();
  await see(page, "#alarm", "Urgent", "and 1 more");
  await page.waitForFunction(() => document.title.includes("(31)"));
  await back();
  await see(page, "#peers a", "home-12", /12$/);
  const order = await rows();
  assert.deepEqual([...order.slice(0, 3), order.at(-1)], ["home-2", "home-3", "home-11", "home-12"]);
  await see(page, "#peers a.urgent", "chest pain", "Urgent · 21 new");
  await inspect(page, "clinic-list");
  for (const [query, found] of Object.entries({ " PHARMACY": ["home-1"], urgent: ["home-2", "home-3"], "home-7": ["home-7"], zzz: [] })) {
    await page.getByRole("searchbox").fill(query);
    assert.deepEqual(await rows(), found);
  }
  await page.getByRole("searchbox").fill("");
});

test("a conversation opens at its first unread message, and only what was on screen is read", async () => {
  await page.locator("#peers a", { hasText: "chest pain" }).click();
  await see(page, "#alarm", "Urgent: home-3");
  await inspect(page, "clinic-first-unread");
  await page.locator("#peers a", { hasText: "chest pain" }).waitFor({ state: "detached" });
  const onScreen = await page.getByRole("log").evaluate((log) => {
    const { top, bottom } = log.getBoundingClientRect();
    const bodies = [...log.querySelectorAll(".body")];
    return bodies.filter((body) => body.getBoundingClientRect().top >= top && body.getBoundingClientRect().bottom <= bottom).length;
  });
  const unread = (await unreadAtNode()).filter((text) => /Follow-up|chest/.test(text));
  assert.ok(unread.length >= 21 - onScreen && !unread.includes("Father has chest pain") && unread.includes("Follow-up 20"), String(unread));
  await say(page, "An ambulance is on its way");
  await see(page, ".bubble", "ambulance", "Delivered");
  await page.waitForResponse("**/v1/status");
  await page.waitForResponse("**/v1/status");
  assert.ok((await unreadAtNode()).includes("Follow-up 10"), "an answer made what it jumped over read");
  await page.locator("#newer").click();
});

test("urgent mail shows and rings inside another conversation", async () => {
  await page.locator("#alarm a").click();
  await see(page, ".bubble.urgent", "baby");
  await page.locator("#alarm a").waitFor({ state: "detached" });
  await page.evaluate(() => delete document.documentElement.dataset.rang);
  for (let i = 1; i <= 12; i++) await arrive(5, `Gossip ${i}`);
  await arrive(5, "Fire next door", "--urgent");
  await see(page, "#alarm", "home-5", "Fire next door");
  await page.locator("html[data-rang]").waitFor();
  assert.match(await page.title(), /^Urgent!/);
  await inspect(page, "clinic-alarm");
  await page.locator("#alarm a").click();
  await page.locator("#alarm a").waitFor({ state: "detached" });
});

test("signing in again makes nothing unread, and late mail says how late it is", async () => {
  const other = await open("clinic", phone);
  await other.route("**/v1/conversations?after=&*", async (route) => {
    const json = await (await route.fetch()).json();
    json.entries[0].delay_s = 3 * 3600;
    await route.fulfill({ json });
  });
  await other.reload();
  await see(other, "#peers a", "home-1", "pharmacy", "1 new");
  await see(other, "#peers a", "home-3", /coming$/);
  await writeTo(other, "home-1");
  await see(other, ".bubble", "pharmacy", "Came 3 hours late");
  await other.context().close();
});

test("a time that may be wrong says so", async () => {
  for (const [age_is, ...words] of [
    ["at_least", "or earlier", "Came at least 3 hours late"],
    ["estimated", /about \d/, "Came about 3 hours late"],
  ]) {
    const other = await open("clinic", phone);
    await other.route("**/v1/conversations?after=&*", async (route) => {
      const json = await (await route.fetch()).json();
      Object.assign(json.entries[0], { delay_s: 3 * 3600, age_is });
      await route.fulfill({ json });
    });
    await other.reload();
    await writeTo(other, "home-1");
    await see(other, ".bubble", "pharmacy", ...words);
    await other.context().close();
  }
});

test("a draft survives a reload, and nothing of it carries over", async () => {
  const [text, urgent] = [page.getByLabel("Message", { exact: true }), page.getByLabel("Urgent", { exact: true })];
  const form = async () => [await text.inputValue(), await urgent.isChecked(), await page.getByLabel("Keep trying for").inputValue()];
  await say(page, "é".repeat(33_000));
  await see(page, "#compose output", "too long");
  await text.fill("Leave the house");
  await urgent.check();
  await page.getByLabel("Keep trying for").selectOption("10 minutes");
  await back();
  await writeTo(page, "home-6");
  assert.deepEqual([...(await form()), await page.locator("#compose output").innerText()], ["", false, "86400", ""]);
  await page.reload();
  await back();
  await writeTo(page, "home-5");
  assert.deepEqual(await form(), ["Leave the house", true, "600"]);
  await back();
});

test("a message that was not sent hides no newer mail, and can be sent again", async () => {
  await writeTo(page, "home-7");
  await routeOnce(page, "**/v1/conversations/home-7?*", (route) => route.fulfill({ status: 400, json: { error: "no good" } }));
  await say(page, "Refused at first");
  await see(page, ".bubble", "Not sent");
  await readAll(page);
  await back();
  await arrive(7, "We need water");
  await see(page, "#peers a", "home-7", "We need water", "1 failed", "1 new");
  await page.getByRole("link", { name: "home-7" }).click();
  await page.getByRole("button", { name: "Send again" }).press("Enter"); // it is where the link was, so a tap would be a double one
  await see(page, ".bubble", "Refused at first", "Delivered");
  await back();
});

test("a failure shows in the list, goes to a corrected name, and the mistyped conversation is removed", async () => {
  await writeTo(page, "hoem-4");
  await sayBriefly(page, "Your results are in");
  await see(page, ".bubble", "Not confirmed", "Nobody called hoem-4");
  await inspect(page, "clinic-failed");
  await back();
  await see(page, "#peers a", "hoem-4", "1 failed");
  await page.getByRole("link", { name: "hoem-4" }).click();
  await press("Change the name");
  await see(page, "#peer", "home-4");
  await see(page, ".bubble", "results", "Delivered");
  assert.equal(await voltmesh("home-4", ["inbox", "--ack"]), "clinic: Your results are in");
  await back();
  await page.getByRole("link", { name: "hoem-4" }).click();
  await see(page, ".bubble", "It was sent again");
  await press("Remove this conversation");
  await page.locator("#peers a", { hasText: "hoem-4" }).waitFor({ state: "detached" });
  await see(page, "#peers a", "home-4");
});

test("a cancelled message gives the true reason when a friend of the other node is dark", async () => {
  const home = await open("home-8", phone);
  await voltmesh("clinic", ["send", "home-8", "How are you?"]);
  await writeTo(home, "clinic");
  await see(home, ".bubble", "How are you?");
  await see(home, ".bubble", "Never mind", "Cancelled", "never left", "clinic has stopped it", "all its own friends");
  assert.doesNotMatch(await home.getByRole("log").innerText(), /no (word|answer)/);
  await home.context().close();
});

test("an alert goes to a list, shows who has it and who has not, and is not doubled by a lost answer", async () => {
  await goTo(page, "Alerts");
  await page.getByLabel("Names, one").fill("home-10\nhome 11");
  await page.getByLabel("What to tell them").fill("Boil all water ☕");
  await press("Alert them");
  await see(page, "#alert output", "Line 2", "not a name");
  const table = "\ufeffHomes in the valley\r\nFamily\tName\r\nNg\tHome-10\r\nLee\thome-11\r\nRoy\tdark-1\r\n";
  await page
    .getByLabel("Take the list")
    .setInputFiles({ name: "homes.txt", mimeType: "text/plain", buffer: Buffer.from(table, "utf16le") });
  await page.waitForFunction(() => localStorage.getItem("alert")?.includes("dark-1"));
  await routeOnce(page, "**/v1/alerts?*", (route) => route.fetch().then(() => route.abort()));
  await press("Alert them");
  await see(page, "#alert output", "does not answer");
  await page.reload();
  await press("Alert them");
  await see(page, "#alert output", "3 names");
  await see(page, "#sent-alerts li", "Delivered to 2 of 3", "1 on the way");
  await inspect(page, "clinic-alert-form");
  await press("Show names");
  await see(page, "#sent-alerts li", "Waiting (1): dark-1", "Delivered (2): home-10, home-11");
  await page.locator("#sent-alerts li p").last().scrollIntoViewIfNeeded();
  await inspect(page, "clinic-alert");
  assert.equal(await voltmesh("home-10", ["inbox"]), "[urgent] clinic: Boil all water ☕");
  await press("Stop");
  await press("Write again to the failed");
  await page.waitForFunction(() => localStorage.getItem("alert")?.includes('"list":"dark-1"'));
});

test("after a lost disk the page says what is missing, and shows what still waits", async () => {
  const farm = await open("farm", phone);
  await see(farm, "#missing", "lost with the node's disk", "whatever friends have copies of");
  await see(farm, "#welcome .others", "1 message");
  await inspect(farm, "clinic-lost-disk");
  await farm.locator("#welcome .others").click();
  await see(farm, "#outbox li", "To vet", "It has waited");
  await inspect(farm, "clinic-waiting");
  await farm.context().close();
});

test("a long backlog opens at its beginning, and the rest stays unread until it is reached", async () => {
  const home = await open("home-12", phone);
  await press("Start", home);
  await page.evaluate(async () => {
    const messages = Array.from({ length: 250 }, (_, i) => ({ to: "home-12", body: btoa(`Part ${i + 1}.`) }));
    const headers = { Authorization: `Bearer ${localStorage.getItem("token")}` };
    await fetch("v1/batch", { method: "POST", headers, body: JSON.stringify({ messages }) });
  });
  await see(home, "#peers a", "250 new");
  await writeTo(home, "clinic");
  await see(home, "#newer", /24\d new/);
  assert.equal((await bodies(home))[0], "Part 1.");
  await press("Show later messages", home);
  await press("Show later messages", home);
  await see(home, ".bubble", "Part 250.");
  await see(home, "#newer", /2[23]\d new/);
  await home.context().close();
});

test("the page removes a friend", async () => {
  await goTo(page, "Friends");
  await see(page, "#links li", "home-11");
  await inspect(page, "clinic-friends");
  await press("Remove home-11");
  await page.locator("#links li", { hasText: "home-11" }).waitFor({ state: "detached" });
  assert.doesNotMatch(await voltmesh("clinic", ["friend", "list"]), /home-11/);
});

test("erased conversations stay erased, though the inbox still has them", async () => {
  await goTo(page, "This node");
  const unread = await unreadAtNode();
  await press("Erase conversations");
  await see(page, "#erase output", "erased");
  assert.deepEqual([await unreadAtNode(), (await entriesAtNode()).length], [unread, unread.length]);
  await goTo(page, "Messages");
  await arrive(1, "After the erasing");
  await page.getByRole("link", { name: "After the erasing" }).click();
  await see(page, ".bubble", "After the erasing");
  assert.deepEqual(
    (await bodies(page)).filter((text) => !unread.includes(text)),
    ["After the erasing"],
  );
  assert.match(await voltmesh("clinic", ["inbox"]), /chest pain/);
});
