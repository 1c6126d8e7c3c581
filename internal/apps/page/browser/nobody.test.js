// Mail for a person who does not exist goes to nobody, and the page says so.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { agree, ask, fresh, press } from "./clinic.js";
import { browser, say, see, voltmesh } from "./rig.js";

await ask("clinic", "PUT", "conversations");
afterEach(() => Promise.all(browser.contexts().map((each) => each.close())));
after(() => browser.close());

test("a text for a person whom another node lacks fails, and can go to the right name", async () => {
  await voltmesh("home", ["person", "add", "ana"]);
  const page = await fresh("anna@home");
  await say(page, "Your results");
  await see(page, ".bubble", "No such person", "home has nobody called anna");
  await page.reload();
  await see(page, ".bubble", "No such person");
  agree(page, undefined, "ana@home");
  await press(page, "Change the name");
  assert.equal((await ask("home", "GET", "inbox?person=ana&wait=20s")).messages.length, 1);
  assert.deepEqual((await ask("home", "GET", "inbox")).messages, []);
});

test("a text for a person whom this node lacks is not sent", async () => {
  const page = await fresh("nobody@clinic");
  await say(page, "Hello");
  await see(page, ".bubble", "Not sent", "has no person of that name");
  assert.deepEqual((await ask("clinic", "GET", "inbox")).messages, []);
});
