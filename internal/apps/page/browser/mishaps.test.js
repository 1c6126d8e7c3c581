// Mail that comes at an awkward moment, second taps, lost answers and a lost disk. Each test has a conversation of its own.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { agree, arrive, ask, fresh, moment, press, unread } from "./clinic.js";
import { bodies, browser, complaints, goTo, kill, open, phone, routeOnce, say, sayBriefly, see, start, voltmesh, writeTo } from "./rig.js";

/** @import { Page } from "playwright-core" */

/**
 * The node takes the offer, and the page hears nothing more until it is reloaded.
 * @param {Page} page
 * @param {() => Promise<void>} send
 */
async function loseTheAnswer(page, send) {
  await page.route("**/v1/conversations?*", (route) => route.abort());
  await page.reload();
  await page.route("**/v1/conversations/**", (route) => route.abort());
  await routeOnce(page, "**/v1/conversations/*", (route) => route.fetch().then(() => route.abort()));
  await send();
  await see(page, ".bubble", "Still sending");
}

await ask("clinic", "PUT", "conversations");
after(() => browser.close());
afterEach(async () => {
  for (const context of browser.contexts()) await context.close();
  assert.deepEqual(complaints.splice(0), []);
});

test("emptying the inbox leaves an unread message with the friends", async () => {
  await arrive("home-1", "Nobody has seen this");
  const page = await fresh();
  await see(page, "#peers a", "1 new");
  await goTo(page, "This node");
  agree(page);
  await press(page, "Empty the inbox");
  await see(page, "#free output", "The rest waits");
  await kill("clinic");
  await start("clinic", { wiped: true });
  assert.match(await voltmesh("clinic", ["inbox"]), /Nobody has seen this/);
});

test("erasing leaves what arrives while the question is open, and the alarm goes on", async () => {
  await ask("clinic", "PUT", "conversations");
  const page = await fresh();
  await goTo(page, "This node");
  agree(page, () => arrive("home-1", "Chest pain", "--urgent"));
  await press(page, "Erase conversations");
  await see(page, "#erase output", "erased");
  assert.ok((await unread()).includes("Chest pain"));
  await see(page, "#alarm", "Chest pain");
});

test("removing a conversation leaves unread what arrives while the question is open", async () => {
  await ask("clinic", "PUT", "conversations");
  const page = await fresh("home-2");
  await say(page, "Goodbye");
  await see(page, ".bubble", "Delivered");
  await page.route("**/v1/conversations/home-2", (route) => sleep(200).then(() => route.continue()));
  agree(page, () => arrive("home-2", "One more thing"));
  await press(page, "Remove this conversation");
  await page.locator("#thread").waitFor({ state: "hidden" });
  await moment();
  assert.ok((await unread()).includes("One more thing"));
});

test("no message of a burst is read before it has rested on the screen", async () => {
  const page = await fresh("home-3");
  await say(page, "Go ahead");
  await see(page, ".bubble", "Delivered");
  // A busy machine stretches the burst, so this notes what is read too soon, and not what has scrolled past.
  await page.evaluate(() => {
    const shown = new Map();
    const note = () => {
      for (const li of document.querySelectorAll("li")) shown.set(li.dataset.id, shown.get(li.dataset.id) ?? Date.now());
    };
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
    const send = fetch;
    globalThis.fetch = (path, options) => {
      for (const id of String(path).endsWith("/read") ? JSON.parse(String(options?.body)).ids : []) {
        if (Date.now() - shown.get(id) < 500) document.documentElement.dataset.hasty = id;
      }
      return send(path, options);
    };
  });
  const [origin, token] = (await voltmesh("home-3", ["page"])).split("#token=");
  for (let i = 1; i <= 12; i++, await sleep(60)) {
    await fetch(`${origin}v1/send/clinic`, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body: `Burst ${i}.\n\n\n.` });
  }
  await see(page, ".bubble", "Burst 12.");
  await moment();
  assert.equal(await page.locator("html[data-hasty]").count(), 0);
});

test("a reply does not make a long message read whose beginning was never in view", async () => {
  for (let i = 1; i <= 8; i++) await arrive("home-4", `Note ${i}\n\n.`);
  await arrive("home-4", `Long${"\nline".repeat(60)}`, "--urgent");
  const page = await fresh("home-4");
  await see(page, ".bubble", "Note 1");
  await say(page, "Noted");
  await see(page, ".bubble", "Noted", "Delivered");
  await moment();
  assert.ok((await unread()).some((text) => text.startsWith("Long")));
  await page.locator("#alarm a").waitFor();
  await page.locator(".bubble.urgent").evaluate((bubble) => bubble.scrollIntoView());
  while ((await unread()).some((text) => text.startsWith("Long"))) {
    await moment();
    await page.locator("#scroller").evaluate((scroller) => scroller.scrollBy(0, scroller.clientHeight - 60));
  }
});

test("a second tap on Cancel sends nothing", async () => {
  const page = await fresh("off-1");
  await say(page, "Take a double dose");
  await see(page, ".bubble", "Waiting", "keeps trying");
  await page.getByRole("button", { name: "Cancel", exact: true }).evaluate(async (button) => {
    const { x, y } = button.getBoundingClientRect();
    /** @type {HTMLElement} */ (button).click();
    for (const tapped = Date.now(); Date.now() - tapped < 400; await new Promise((wake) => setTimeout(wake, 20))) {
      const again = [...document.querySelectorAll("button")].find((each) => each.textContent === "Send again");
      (again ?? document.elementFromPoint(x + 5, y + 5)?.closest("button"))?.click();
    }
  });
  await see(page, ".bubble", "no longer sent");
  await moment();
  assert.deepEqual(await bodies(page), ["Take a double dose"]);
});

test("a message stays in view while the call for news hangs", async () => {
  const page = await fresh("home-5");
  await page.route(/conversations\?after=[^&].*wait=25s/, () => {});
  const hung = page.waitForRequest(/conversations\?after=[^&]/);
  await page.reload();
  await hung;
  await say(page, "Still here");
  await page.locator(".bubble", { hasText: /Still here.*(Waiting|Delivered)/ }).waitFor({ timeout: 30_000 }); // the hung call ends after 40 s
  await moment();
  assert.deepEqual(await bodies(page), ["Still here"]);
});

test("a message whose answer was lost, and whose time ran out, is a failure and no cancel", async () => {
  const page = await fresh("off-2");
  await loseTheAnswer(page, () => sayBriefly(page, "Too late"));
  const address = page.url();
  await page.goto("about:blank");
  await sleep(4000);
  await page.unrouteAll({ behavior: "wait" });
  await routeOnce(page, "**/v1/conversations?*", (route) => sleep(5000).then(() => route.continue()));
  await page.goto(address);
  await see(page, ".bubble", "Not confirmed");
  await see(page, ".bubble", "Time ran out");
  await page.getByRole("link", { name: "Back" }).click();
  await see(page, "#peers a", "off-2", "1 failed");
});

test("the same alert from a second tab is a second alert, and a repeat says that it is one", async () => {
  const first = await fresh();
  /** @param {Page} page */
  const fill = async (page) => {
    await goTo(page, "Alerts");
    await page.getByLabel("Names, one").fill("home-6");
    await page.getByLabel("What to tell them").fill("Boil water");
  };
  await fill(first);
  const second = await first.context().newPage();
  await second.goto(first.url());
  for (const page of [first, second]) {
    await fill(page);
    await press(page, "Alert them");
    await see(page, "#alert output", "sends it to 1 name");
  }
  assert.equal((await ask("clinic", "GET", "alerts")).alerts.length, 2);
  await fill(second);
  await routeOnce(second, "**/v1/alerts?*", (route) => route.fetch().then(() => route.abort()));
  await press(second, "Alert them");
  await see(second, "#alert output", "does not answer");
  await second.reload();
  await press(second, "Alert them");
  await see(second, "#alert output", "already taken", "nothing new");
});

test("an alert that follows a lost answer and a Stop goes to all its names", async () => {
  const page = await open("clinic", phone);
  page.on("dialog", (dialog) => dialog.accept());
  await goTo(page, "Alerts");
  await page.getByLabel("Names, one").fill("dark-1");
  await page.getByLabel("What to tell them").fill("Bridge closed");
  await routeOnce(page, "**/v1/alerts?*", (route) => route.fetch().then(() => route.abort()));
  await press(page, "Alert them");
  await see(page, "#sent-alerts li", "Bridge closed", "1 on the way");
  await page.locator("#sent-alerts li", { hasText: "Bridge closed" }).getByRole("button", { name: "Stop" }).click();
  await see(page, "#sent-alerts li", "Bridge closed", "Stopped");
  await page.getByLabel("Names, one").fill("dark-1\ndark-2");
  await press(page, "Alert them");
  await see(page, "#sent-alerts li", "Bridge closed", "2 on the way");
  await page.context().close();
});

test("a second press keeps its key while the node does not list the first, also if the page has missed an older alert", async () => {
  await ask("clinic", "POST", "alerts", { list: "home-6", body: btoa("Water at noon") });
  const page = await fresh();
  /** @type {(string | undefined)[]} */
  const keys = [];
  await page.route("**/v1/alerts", (route) => (keys.length ? route.continue() : route.abort()));
  await page.route("**/v1/alerts?*", (route) => {
    keys.push(route.request().headers()["idempotency-key"]);
    return route.abort();
  });
  await goTo(page, "Alerts");
  await page.getByLabel("Names, one").fill("home-6");
  await page.getByLabel("What to tell them").fill("Leave the pier");
  for (let presses = 0; presses < 2; presses++)
    await Promise.all([page.waitForEvent("requestfailed", (r) => r.method() === "POST"), press(page, "Alert them")]);
  assert.equal(new Set(keys).size, 1);
  await page.context().close();
});

test("an alert whose answer was lost keeps no later one from anybody without a word", async () => {
  const page = await fresh();
  await goTo(page, "Alerts");
  /** @type {(text: string, names: string) => Promise<void>} */
  const send = async (text, names) => {
    await page.getByLabel("Names, one").fill(names);
    await page.getByLabel("What to tell them").fill(text);
    await press(page, "Alert them");
  };
  /** @type {(text: string, name: string) => Promise<void>} */
  const lose = async (text, name) => {
    await routeOnce(page, "**/v1/alerts?*", (route) => route.fetch().then(() => route.abort()));
    await send(text, name);
    await see(page, "#alert output", "does not answer");
  };

  await lose("Evacuate", "home-6");
  await ask("clinic", "POST", "alerts", { list: "home-6", body: btoa("All clear") });
  await send("Evacuate", "home-6\nhome-5");
  await see(page, "#alert output", "sends it to 2 names");
  await see(page, "#sent-alerts li", "Evacuate", "Delivered to 2 of 2");
  assert.match(await voltmesh("home-6", ["inbox"]), /All clear.*Evacuate/s);

  await lose("Dam broken", "dark-3");
  await voltmesh("clinic", ["cancel", (await ask("clinic", "GET", "alerts")).alerts.at(-1).id]);
  await send("Dam broken", "dark-3\ndark-4");
  await see(page, "#alert output", "sends it to 2 names");
  await see(page, "#sent-alerts li", "Dam broken", "2 on the way");

  await lose("Stay inside", "home-6");
  await send("Stay inside", "home-6\nhome-5");
  await see(page, "#alert output", "sends it to 2 names", "get nothing new");
});

test("a message that is delivered while its name is being changed is not sent again", async () => {
  await kill("home-7");
  const page = await fresh("home-7");
  await page.route("**/v1/outbox?*", async (route) => {
    const json = await (await route.fetch()).json();
    for (const message of json.messages) message.waiting_for = "name"; // as for a node that is no friend
    await route.fulfill({ json });
  });
  await say(page, "Your results");
  const comeBack = async () => {
    await start("home-7");
    while ((await voltmesh("clinic", ["outbox"])).includes("home-7")) await sleep(100);
  };
  agree(page, comeBack, "home-8");
  await press(page, "Change the name");
  await see(page, "#compose output", "delivered to home-7", "not sent to home-8");
  await page.unrouteAll({ behavior: "wait" });
  assert.equal(await voltmesh("home-8", ["inbox"]), "");
});

test("a message says truly whether it was sent again", async () => {
  const page = await fresh("off-3");
  await sayBriefly(page, "First try");
  await page.route("**/v1/conversations/off-3?*", (route) => route.fulfill({ status: 400, json: { error: "no good" } }));
  await press(page, "Send again");
  await see(page, ".bubble", "Not sent");
  assert.doesNotMatch(await page.getByRole("log").innerText(), /It was sent again/);
  await press(page, "Remove");
  agree(page, undefined, "home-9");
  await press(page, "Change the name");
  await see(page, ".bubble", "First try", "Delivered");
  agree(page);
  await press(page, "Remove this conversation");
  await page.locator("#thread").waitFor({ state: "hidden" });
  await page.reload();
  await writeTo(page, "off-3");
  await see(page, ".bubble", "First try", "It was sent again");
});

test("a message whose answer was lost with the node's disk is not cancelled", async () => {
  const page = await fresh("off-4");
  await loseTheAnswer(page, () => say(page, "Come at noon"));
  await kill("clinic");
  await start("clinic", { wiped: true });
  await page.unrouteAll({ behavior: "wait" });
  await see(page, ".bubble", "Come at noon", "Waiting", "keeps trying");
  assert.match(await voltmesh("clinic", ["outbox"]), /off-4 +pending/);
});

test("a message is not called unsent because the browser's own repeat of it was refused", async () => {
  await ask("clinic", "PUT", "conversations");
  const page = await fresh("home-9");
  const refusal = { status: 503, json: { code: "catching_up", error: "the node is catching up" } };
  await page.route("**/v1/conversations/home-9?*", (route) => route.fulfill(refusal));
  // As when the node takes it and crashes before it is entered, and the page sees only the answer to the repeat.
  await routeOnce(page, "**/v1/conversations/home-9?*", async (route) => {
    await route.fetch({ url: route.request().url().replace("/conversations/", "/send/") });
    await route.fulfill(refusal);
  });
  await say(page, "Need insulin");
  await see(page, ".bubble", "Need insulin", "catching up");
  while (!(await voltmesh("home-9", ["inbox"])).includes("Need insulin")) await sleep(50);
  await press(page, "Cancel");
  await see(page, ".bubble", "Need insulin", "Delivered");
});

test("mail goes on while the conversations cannot be written, and is entered once they can", async () => {
  await ask("clinic", "PUT", "conversations");
  const page = await fresh("home-8");
  const unknown = { status: 500, json: { code: "result_unknown", error: "the node stopped during the call" } };
  await page.route("**/v1/conversations/home-8?*", (route) => route.fulfill(unknown));
  await say(page, "First");
  await say(page, "Second");
  await see(page, ".bubble", "Second", "The node has it.");
  await page.unrouteAll({ behavior: "wait" });
  await see(page, ".bubble", "Second", "Delivered");
  assert.deepEqual([await bodies(page), await voltmesh("home-8", ["inbox"])], [["First", "Second"], "clinic: First\nclinic: Second"]);
});

test("a hidden tab rings within a minute, though the browser allows it one timer in each", async () => {
  const page = await fresh();
  await page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
    const set = setTimeout;
    Object.assign(globalThis, { setTimeout: (/** @type {() => void} */ wake) => set(wake, 10_000) }); // for a minute
  });
  await arrive("home-9", "This ends the call that was waiting");
  await moment();
  await arrive("home-9", "Wake up", "--urgent");
  await page.waitForResponse(async (response) => (await response.text()).includes(btoa("Wake up")));
});

test("a draft is not sent by another node that comes to have the same address", async () => {
  const page = await fresh("home-5");
  await loseTheAnswer(page, () => say(page, "From the clinic"));
  const [other = "", token] = (await voltmesh("home-4", ["page"])).split("#token=");
  const own = new URL(page.url()).origin;
  await page.goto("about:blank");
  await page.unrouteAll({ behavior: "wait" });
  await ask("home-4", "PUT", "conversations");
  await page.route("**/v1/**", (route) => route.continue({ url: route.request().url().replace(`${own}/`, other) }));
  await page.goto(`${own}/#token=${token}`);
  await see(page, "h1", "home-4");
  await moment();
  assert.doesNotMatch(JSON.stringify(await ask("home-4", "GET", "conversations")), /"sent"/);
});

test("each cancel leaves the page, though the conversations cannot be written", async () => {
  const page = await fresh("off-5");
  const unknown = { status: 500, json: { code: "result_unknown", error: "the node stopped during the call" } };
  await page.route("**/v1/conversations/off-5?*", (route) => route.fulfill(unknown));
  await page.route("**/v1/conversations/off-5/*", (route) => route.fulfill(unknown));
  await say(page, "First");
  await say(page, "Second");
  await see(page, ".bubble", "Second", "The node has it.");
  const cancelled = page.waitForRequest((request) => request.url().includes("/cancel") && request.postData() === "Second");
  await page.locator(".bubble", { hasText: "Second" }).getByRole("button", { name: "Cancel" }).click();
  await cancelled;
});

test("an alert's progress stands after a restart", async () => {
  const { id } = await ask("clinic", "POST", "alerts", { list: "home-1\nhome-2\ndark", body: btoa("The bridge is shut") });
  while ((await ask("clinic", "GET", `alerts/${id}`)).delivered < 2) await sleep(50);
  await kill("clinic");
  await start("clinic");
  const page = await fresh();
  await goTo(page, "Alerts");
  const card = page.locator("#sent-alerts li", { hasText: "The bridge is shut" });
  assert.match(await card.innerText(), /Delivered to 2 of 3/);
});

test("urgent mail shows behind a flood of unread mail", async () => {
  await ask("clinic", "PUT", "conversations");
  const full = async () => (await ask("clinic", "GET", "conversations")).full;
  while (!(await full())) await voltmesh("home-1", ["send", "clinic", "x".repeat(60_000), "--wait"]);
  const page = await fresh();
  await see(page, "#full", "Mark all as read");
  await voltmesh("home-2", ["send", "clinic", "The roof is coming off", "--urgent", "--wait"]);
  await see(page, "#alarm", "Urgent: home-2", "The roof is coming off");
});
