// A home's phone shows an office's bulletins, whatever its size and however many tabs it has.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { browser, goTo, listen, open, phone, see, voltmesh, writeTo } from "./rig.js";

afterEach(() => Promise.all(browser.contexts().map((each) => each.close())));
after(() => browser.close());
await voltmesh("office", ["bulletin", "Boil all water. ".repeat(60)]);

test("a bulletin that was already in force marks the title, and rings at the first touch", async () => {
  const page = await open("home", phone);
  await see(page, "#bulletins", "Boil");
  assert.match(await page.title(), /^Urgent/);
  await listen(page);
  await page.locator("h1").tap();
  await see(page, "body.rang");
});

test("a phone on its side has room to read, and a narrow one to write", async () => {
  const page = await open("home", phone);
  await see(page, "#bulletins", "Boil");
  await page.getByRole("button", { name: "Start" }).click();
  await writeTo(page, "office");
  await page.setViewportSize({ width: 720, height: 340 });
  assert.ok(((await page.locator("#scroller").boundingBox())?.height ?? 0) > 120);
  await page.setViewportSize({ width: 320, height: 600 });
  assert.ok(((await page.locator("#text").boundingBox())?.width ?? 0) > 250);
});

test("hidden tabs hold one connection between them, and all get a bulletin", async () => {
  const first = await open("home", phone);
  await first.context().addInitScript(() => Object.defineProperty(document, "hidden", { value: true }));
  const [tabs, waiting] = [[first], new Set()];
  for (let i = 0; i < 3; i++) {
    const tab = await first.context().newPage();
    const asked = tab.waitForRequest(/bulletins\?after/);
    await tab.goto(first.url());
    if (!(await asked).url().endsWith("wait=0s")) waiting.add(tab);
    tabs.push(tab);
  }
  assert.equal(waiting.size, 1);
  await voltmesh("office", ["bulletin", "Leave now"]);
  for (const tab of tabs) await see(tab, "#bulletins", "Leave now");
});

test("a bulletin ends on time while the node is frozen", async () => {
  const page = await open("home", phone);
  const json = { cursor: "a.", bulletins: [{ id: "a", from: "office", body: btoa("Brief"), age_s: 0, left_s: 600 }] };
  await page.goto("about:blank");
  await page.clock.install();
  let asked = 0;
  await page.route(/v1\/bulletins/, (route) => asked++ === 0 && route.fulfill({ json }));
  await page.addInitScript(() => {
    AbortSignal.timeout = () => new AbortController().signal;
  });
  await page.goto(await voltmesh("home", ["page"]));
  await see(page, "#bulletins", "Brief");
  await page.clock.fastForward(601_000);
  await page.locator("#bulletins").waitFor({ state: "hidden" });
});

test("a half-written bulletin outlasts a reload, and one that is too long is refused with no question", async () => {
  const page = await open("office", phone);
  await goTo(page, "Alerts");
  await page.getByLabel("The warning").fill("€".repeat(400));
  await page.reload();
  await page.getByRole("button", { name: "Warn everyone" }).press("Enter");
  await see(page, "#bulletin output", "too long");
});
