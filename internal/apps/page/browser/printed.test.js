// A known issue: a link of v0.6 holds a token, and that outlasts its user's signing out.

import { after, test } from "node:test";
import { browser, goTo, phone, see, visit, voltmesh } from "./rig.js";

after(() => browser.close());

test("a link that was signed out opens nothing for the next user who pastes it", async () => {
  const [origin = ""] = (await voltmesh("clinic", ["page"])).split("#");
  const link = `${origin}#token=${await voltmesh("clinic", ["person", "add", "ana"])}`;
  const page = await visit(link, phone);
  await see(page, "#name", "ana@");
  await goTo(page, "This node");
  await page.getByRole("button", { name: "Sign out" }).press("Enter");
  await see(page, "#unlock");
  await page.getByLabel("Link or token").fill(link);
  await page.getByRole("button", { name: "Open" }).click();
  await see(page, "#unlock output", "was signed out");
});
