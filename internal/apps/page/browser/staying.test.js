// A call for help, an open outcome and the sign of a loss stay in sight at a clinic, whose farm lies behind the harbor.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { agree, ask, fresh, moment } from "./clinic.js";
import { browser, goTo, kill, say, see, start, voltmesh, writeTo } from "./rig.js";

for (const node of ["harbor", "school", "farm"]) await voltmesh("clinic", ["send", node, "Hello", "--wait"]);
await ask("clinic", "PUT", "conversations");
afterEach(() => Promise.all(browser.contexts().map((each) => each.close())));
after(() => browser.close());

/** @type {(node: string, call: string, such: (answer: any) => unknown) => Promise<any>} */
async function until(node, call, such) {
  for (; ; await sleep(100)) {
    const found = such(await ask(node, "GET", call));
    if (found) return found;
  }
}

test("a name that has declined is said to bar this node for 7 days", async () => {
  const page = await fresh();
  await goTo(page, "Friends");
  await page.getByLabel("Invite a name").fill("farm");
  await page.getByRole("button", { name: "Invite", exact: true }).click();
  await until("farm", "invitations", ({ invitations }) => invitations.length);
  await voltmesh("farm", ["friend", "decline", "clinic"]);
  await see(page, "#invitations li", "farm has declined", "7 days");
});

test("a guest's unread call stays in the red bar after her warden has answered Safe again", async () => {
  /** @param {number} asking */
  async function answerSafe(asking) {
    const { id } = await until("harbor", "inbox", ({ messages }) => messages.filter((/** @type {any} */ m) => m.ask)[asking]);
    await voltmesh("harbor", ["send", "clinic", "Safe", "--reply-to", id, "--wait"]);
  }
  await voltmesh("harbor", ["person", "add", "ana"]);
  await ask("clinic", "POST", "alerts?ask=Safe,Need+help", { list: "harbor", body: btoa("Are you safe?") });
  const page = await fresh();
  await goTo(page, "Alerts");
  await answerSafe(0);
  await voltmesh("harbor", ["send", "--person", "ana", "clinic", "chest pain", "--wait"]);
  await see(page, "#alarm", "ana@harbor", "chest pain");
  await voltmesh("clinic", ["tally", "--ask-again"]);
  await answerSafe(1);
  await see(page, ".tally", "Safe: 1");
  await moment();
  await see(page, "#alarm", "ana@harbor", "chest pain");
  await see(await fresh(), "#alarm", "ana@harbor", "chest pain");
});

test("the saved log tells a cancel from a deadline", async () => {
  await kill("school");
  const page = await fresh("school");
  await say(page, "Never mind");
  await page.locator(".bubble", { hasText: "keeps trying" }).locator("button:enabled", { hasText: "Cancel" }).press("Enter");
  await see(page, ".bubble", "Never mind", /Cancelled|Not confirmed/);
  const id = await voltmesh("clinic", ["send", "school", "Too late", "--deadline", "1s"]);
  await until("clinic", `sent/${id}`, ({ state }) => state === "failed");
  await page.goto(new URL("#/node", page.url()).href);
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Save the log" }).click()]);
  const rows = (await readFile(await file.path(), "utf8")).trimEnd().split(/\r?\n/);
  assert.match(rows[0] ?? "", /,role,cancelled$/);
  assert.match(rows.find((row) => row.includes("Never mind")) ?? "", /,failed,.*,true$/);
  assert.match(rows.find((row) => row.includes(id)) ?? "", /,failed,.*,$/);
});

test("an erasure keeps a cancelled message that a courier may still bring", async () => {
  await kill("farm");
  const page = await fresh("farm");
  await say(page, "Come at noon");
  const bubble = page.locator(".bubble", { hasText: "Come at noon" });
  await bubble.getByRole("button", { name: "Let friends carry it" }).press("Enter");
  await see(page, ".bubble", "Come at noon", "harbor will bring it");
  await kill("harbor");
  await bubble.locator("button:enabled", { hasText: "Cancel" }).press("Enter");
  await see(page, ".bubble", "Come at noon", "harbor may still deliver it");
  await page.goto(new URL("#/node", page.url()).href);
  agree(page);
  await page.getByRole("button", { name: "Erase conversations" }).click();
  await see(page, "#erase output", "are erased");

  await kill("clinic");
  await Promise.all([start("harbor"), start("farm")]);
  while (!(await voltmesh("farm", ["inbox"])).includes("Come at noon")) await sleep(100);
  await start("clinic");
  await see(await fresh("farm"), ".bubble", "Come at noon", "Delivered", "too late to cancel");
});

test("missing messages are said to wait for a friend, and leave a mark once that is given up", async () => {
  await Promise.all([kill("clinic"), kill("harbor")]);
  await Promise.all([start("clinic", { wiped: true }), start("school")]);
  await until("clinic", "status", ({ mail }) => mail.closed?.half_open);
  const page = await fresh();
  await see(page, "#partial", "until this node has heard from all its friends");
  assert.ok(await page.locator("#gap").isHidden());
  await voltmesh("clinic", ["friend", "give-up", "harbor"]);
  await see(page, "#gap", "Some messages are not shown");
  await writeTo(page, "farm");
  await see(page, "#thread-gap", "may be missing");
});
