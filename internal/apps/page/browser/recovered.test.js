// The clinic has had "newer" from a home, and then "older" from a disk that came back.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ask, fresh } from "./clinic.js";
import { browser, complaints, see } from "./rig.js";

await ask("clinic", "PUT", "conversations");
after(() => browser.close());

test("only the message that came out of order says that it was recovered", async () => {
  const page = await fresh("home-1");
  await see(page, ".bubble", "older");
  assert.deepEqual(await page.locator(".bubble", { hasText: "Recovered" }).locator(".body").allTextContents(), ["older"]);
  assert.deepEqual(complaints, []);
});
