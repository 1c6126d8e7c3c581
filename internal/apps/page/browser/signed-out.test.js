// The next user of a phone finds the last one's link in its history.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browser, desktop, goTo, kill, phone, routeOnce, run, see, start, visit, voltmesh } from "./rig.js";

/** @import { Page } from "playwright-core" */

after(() => browser.close());

/**
 * Returns the link on a person's paper, and a picture of each code there.
 * @param {string} name
 */
async function paperOf(name) {
  const { stderr } = await run("clinic", ["person", "add", name, "--qr"]);
  const table = await browser.newPage(desktop);
  const codes = [];
  for (const [rows] of stderr.matchAll(/(^█.*\n)+/gm)) {
    await table.setContent(`<pre style="font: 18px/21px 'DejaVu Sans Mono', monospace; color: white; background: black">${rows}`);
    codes.push(await table.locator("pre").screenshot());
  }
  await table.close();
  return { link: stderr.match(/https:\S+/)?.[0].replace("https", "http") ?? assert.fail(stderr), codes };
}

/** @param {Page} page */
async function signOut(page) {
  await goTo(page, "This node");
  await page.getByRole("button", { name: "Sign out" }).press("Enter");
  await see(page, "#unlock");
}

/**
 * Tries a link as the next user can: from the history, by pasting, and as a program's token.
 * @type {(page: Page, link: string) => Promise<void>}
 */
async function isDead(page, link) {
  await page.goto(link);
  await see(page, "#unlock output", "has been used");
  await page.reload();
  await page.getByLabel("Link or token").fill(link);
  await page.getByRole("button", { name: "Open" }).click();
  await see(page, "#unlock output", "has been used");
  const ask = async (/** @type {string} */ token) => (await fetch("/v1/inbox", { headers: { Authorization: `Bearer ${token}` } })).status;
  assert.equal(await page.evaluate(ask, link.split("#token=")[1] ?? ""), 401);
}

test("her link opens no mail after she has signed out, and her paper still does", async () => {
  const { link, codes } = await paperOf("ana");
  const page = await visit(link, phone);
  await see(page, "#name", "ana@");
  await page.goto("about:blank");
  await page.goto(link); // as from a bookmark, while she is signed in
  await see(page, "#name", "ana@");
  await signOut(page);
  await isDead(page, link);
  assert.equal(codes.length, 2);
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), page.getByRole("button", { name: "Choose a picture" }).click()]);
  await chooser.setFiles({ name: "code.png", mimeType: "image/png", buffer: codes[1] ?? assert.fail() });
  await see(page, "#name", "ana@");

  await page.goto("about:blank");
  await page.goto(link); // her own, though she has not come by it this time
  await see(page, "#name", "ana@");
  await signOut(page);
  await isDead(page, link);
  const [first, second] = await page.locator("#unlock > :is(p, output)").allInnerTexts();
  assert.match(`${first} ${second}`, /has been used.*scan the second code/);
});

test("nor does it after the phone has changed hands", async () => {
  const [cara, dan] = [await paperOf("cara"), await paperOf("dan")];
  const page = await visit(cara.link, phone);
  await see(page, "#name", "cara@");
  await page.goto(dan.link);
  await see(page, "#name", "dan@");
  await signOut(page);
  await isDead(page, cara.link);
});

test("another's used link signs her out", async () => {
  const [fay, gil] = [await paperOf("fay"), await paperOf("gil")];
  await see(await visit(gil.link, phone), "#name", "gil@");
  const page = await visit(fay.link, phone);
  await see(page, "#name", "fay@");
  await page.goto(gil.link);
  await see(page, "#unlock output", "has been used");
  assert.equal(await page.evaluate(() => localStorage.getItem("token")), null);
});

test("a link whose answer was lost still opens, in that browser alone", async () => {
  const { link } = await paperOf("eva");
  const page = await visit(link.split("#")[0] ?? "", phone);
  await routeOnce(page, "**/v1/redeem", async (route) => {
    await route.fetch();
    await route.abort();
  });
  await page.goto(link);
  await see(page, "#unlock output", "does not answer");
  await isDead(await visit(link, phone), link);
  await page.getByRole("button", { name: "Open" }).click();
  await see(page, "#name", "eva@");
});

test("the owner's link is dead too, also after a crash", async () => {
  const link = await voltmesh("clinic", ["page"]);
  const page = await visit(link, phone);
  await see(page, "#name", "clinic");
  await signOut(page);
  await kill("clinic");
  await start("clinic");
  await isDead(page, link);
});

test("a node that is catching up takes only a link that is newer than its start, and uses it up", async () => {
  await kill("home");
  await kill("clinic");
  const older = await voltmesh("clinic", ["page"]);
  await start("clinic", { wiped: true });
  const waiting = await visit(older, phone);
  await see(waiting, "body", "cannot check this link until it has caught up");
  assert.equal(await waiting.evaluate(() => localStorage.getItem("token")), null);
  const link = await voltmesh("clinic", ["page"]);
  const page = await visit(link, phone);
  await see(page, "#name", "clinic");
  await signOut(page);
  await isDead(page, link);
});
