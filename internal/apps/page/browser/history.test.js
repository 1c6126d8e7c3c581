// A clinic reads more than its conversations keep.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ask, fresh } from "./clinic.js";
import { browser, see } from "./rig.js";

/** @import { ConversationPage } from "../types.js" */

await ask("clinic", "PUT", "conversations");
after(() => browser.close());

let cursor = "";

/** @param {(page: ConversationPage) => unknown} enough */
async function readUntil(enough) {
  for (;;) {
    /** @type {ConversationPage} */
    const page = await ask("clinic", "GET", `conversations?after=${cursor}`);
    if (enough(page)) return;
    cursor = page.cursor;
    const ids = page.entries.filter(({ unread }) => unread).map(({ id }) => id);
    if (ids.length > 0) await ask("clinic", "POST", "conversations/home/read", { ids });
    else if (!page.more) for (let i = 0; i < 10; i++) await ask("home", "POST", "send/clinic?type=application/pdf", "x".repeat(64_000));
  }
}

test("conversations warn before they drop what was read, and then mark the gap", async () => {
  const hasGap = (/** @type {ConversationPage} */ page) => page.entries.some(({ kind }) => kind === "gap");
  await readUntil((page) => page.drops_soon || hasGap(page));
  const before = await fresh();
  await see(before, "#warnings", "The conversations are nearly full");
  assert.ok(!hasGap(await ask("clinic", "GET", "conversations")));
  await before.close();

  await readUntil(hasGap);
  const page = await fresh();
  await see(page, "#gap", "Some messages are not shown");
  await page.locator("#peers a").click();
  await see(page, "#thread-gap", "may be missing here");
  assert.doesNotMatch(await page.locator("#warnings").innerText(), /conversations are nearly full/);
});
