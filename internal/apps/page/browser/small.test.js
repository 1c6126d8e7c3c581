// The smallest phone, with warnings at the top and its keyboard up.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { arrive, ask, fresh } from "./clinic.js";
import { browser, inspect, see, voltmesh } from "./rig.js";

await ask("clinic", "PUT", "conversations");
after(() => browser.close());

test("a small phone has room to read and to answer below two bulletins and the red bar", async () => {
  for (const text of ["Leave the shore. ", "Boil all water. "]) await voltmesh("clinic", ["bulletin", text.repeat(20)]);
  await arrive("shop", "The bridge is down", "--urgent");
  const page = await fresh("home");
  await see(page, "#alarm a");
  await see(page, "#bulletins article", "Boil all water");
  for (const height of [568, 300]) {
    await page.setViewportSize({ width: 320, height });
    if (height === 300) await page.locator("#compose").scrollIntoViewIfNeeded(); // as the keyboard does
    const [thread, send] = [await page.locator("#scroller").boundingBox(), await page.locator("#compose [type=submit]").boundingBox()];
    assert.ok(thread && thread.y >= 0 && thread.height >= 100, `at ${height} the conversation is ${JSON.stringify(thread)}`);
    assert.ok(send && send.y + send.height <= height && send.x + send.width <= 320, `at ${height} Send is ${JSON.stringify(send)}`);
    await inspect(page, `small-${height}`);
  }
});
