// A known issue: the next user of a phone copies the last one's link from its history.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browser, goTo, phone, see, visit, voltmesh } from "./rig.js";

after(() => browser.close());

test("an address that the browser has visited opens no mail after signing out", async () => {
  const [origin = ""] = (await voltmesh("clinic", ["page"])).split("#");
  const token = await voltmesh("clinic", ["person", "add", "ana"]);
  const page = await visit(`${origin}#token=${token}`, phone);
  await see(page, "#name", "ana@");
  await goTo(page, "This node");
  await page.getByRole("button", { name: "Sign out" }).press("Enter");
  await see(page, "#unlock");
  const answer = await fetch(new URL("/v1/inbox", origin), { headers: { Authorization: `Bearer ${token}` } });
  assert.equal(answer.status, 401);
});
