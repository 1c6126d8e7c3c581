// A home asks a clinic who is safe, and sends it awkward texts.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ask, fresh } from "./clinic.js";
import { browser, desktop, goTo, kill, listen, open, readAll, say, see, voltmesh, writeTo } from "./rig.js";

after(() => browser.close());

const [clinic, home] = [await fresh(), await open("home", desktop)];
home.on("dialog", (dialog) => dialog.accept());
const choice = (/** @type {string} */ name) => clinic.getByRole("button", { name, exact: true });
const marks = (/** @type {import("playwright-core").Page} */ page) =>
  page.locator(".choices").evaluateAll((all) => all.map((each) => each.querySelector('[aria-pressed="true"]')?.textContent ?? ""));

test("an urgent question rings at the first touch, in any section and without Start", async () => {
  await goTo(home, "Alerts");
  await home.getByLabel("Names, one").fill("clinic");
  await home.getByLabel("What to tell them").fill("Are you safe?");
  await home.getByLabel("Choices for an answer").fill("Safe / Need help / Away /");
  await home.getByRole("button", { name: "Alert them" }).press("Enter");
  await listen(clinic);
  await clinic.evaluate(() => {
    location.hash = "#/node";
  });
  await see(clinic, "#alarm", "Are you safe?");
  assert.match(await clinic.title(), /^Urgent/);
  await clinic.locator("h1").tap();
  await see(clinic, "body.rang");
});

test("a question that is asked again has one card, and one answer", async () => {
  await see(home, "#sent-alerts li", "Delivered to 1 of 1");
  await home.getByRole("button", { name: "Ask the rest again" }).press("Enter");
  await see(home, "#sent-alerts li:only-child", /Asked again.*Delivered to 1 of 1.*Need help: 0.*Away: 0.*Safe: 0/);
  await ask("clinic", "PUT", "conversations");
  await clinic.goto(new URL("#/messages/home", clinic.url()).href);
  for (const [i, name] of ["Need help", "Safe", "Need help"].entries()) {
    await clinic
      .locator(".choices button:enabled", { hasText: name })
      .nth(1 - (i % 2))
      .press("Enter");
    await see(home, ".tally", `${name}: 1`);
    assert.deepEqual(await marks(clinic), i % 2 ? [name, ""] : ["", name]);
  }
});

test("a choice that is typed under the question counts", async () => {
  await say(clinic, "ａｗａｙ"); // as a keyboard for Japanese has it
  await see(home, ".tally", "Away: 1");
  await say(clinic, "SAFE");
  await see(home, ".tally", "Away: 0");
  await say(clinic, "away");
  await see(home, ".tally", "Away: 1");
});

test("another phone of the home shows the answer that stands, and its call for help rings at the asker", async () => {
  await listen(home);
  const other = await fresh("home");
  await see(other, '.choices [aria-pressed="true"]', "Away");
  assert.deepEqual(await marks(other), ["", "Away"]);
  await see(other, ".bubble:first-child", "for everyone at this node");
  await other.getByRole("button", { name: "Need help" }).first().press("Enter");
  await see(clinic, '.bubble:first-child [aria-pressed="true"]', "Need help");
  await see(home, "body.rang");
  await other.close();
});

test("neither the second half of a double tap answers, nor a tap that began elsewhere", async () => {
  await choice("Safe").last().tap({ trial: true });
  const taken = await clinic.evaluate(() => {
    /** @type {(x: number) => Event[]} made beforehand, so that they bear one time */
    const tap = (clientX) =>
      ["pointerdown", "click"].map((type) => new PointerEvent(type, { bubbles: true, cancelable: true, detail: 1, clientX, clientY: 600 }));
    const safe = ".choices button";
    const taps = [
      { events: tap(0), on: ["h1", "h1"] },
      { events: tap(0), on: [safe, safe] },
      { events: tap(100), on: ["h1", safe] },
      { events: tap(200), on: [safe, safe] },
    ];
    return taps.map(({ events, on }) => events.every((event, i) => document.querySelector(on[i] ?? "")?.dispatchEvent(event)));
  });
  assert.deepEqual(taken, [true, false, false, true]);
  await see(home, ".tally", "Safe: 1");
});

test("a blank text can be read, and each line keeps its direction", async () => {
  for (const text of ["\r", "الدواء:\n5 ml syrup x 3"]) await voltmesh("clinic", ["send", "clinic", text, "--wait"]);
  const page = await fresh("clinic");
  const [five = 0, three = 0] = await page.locator(".body", { hasText: "syrup" }).evaluate((body) =>
    ["5", "3"].map((digit) => {
      const [range, at] = [new Range(), body.textContent.indexOf(digit)];
      range.setStart(body.firstChild ?? body, at);
      range.setEnd(body.firstChild ?? body, at + 1);
      return range.getBoundingClientRect().x;
    }),
  );
  assert.ok(five < three);
  await readAll(page);
});

test("a huge text is laid out only on request, and its words in pieces", async () => {
  const word = "ل".repeat(32_000);
  await ask("home", "PUT", "conversations");
  await voltmesh("home", ["send", "home", word, "--wait"]);
  const page = await open("home", desktop);
  await writeTo(page, "home");
  await page.getByRole("button", { name: "Show all of it" }).press("Enter");
  assert.equal(await page.locator(".body").textContent(), word);
  assert.equal(await page.locator(".body wbr").count(), 160);
});

test("no answer is shown to stand while another may have arrived after it", async () => {
  const page = await fresh("home");
  await see(page, '.bubble:first-child [aria-pressed="true"]', "Safe");
  await kill("home");
  await page.getByRole("button", { name: "Need help" }).first().press("Enter");
  await see(page, ".bubble:last-child", "Need help", "Let friends carry it");
  await page.locator("button:enabled", { hasText: "Cancel" }).first().press("Enter");
  await see(page, ".bubble:last-child", "Need help", "Send again");
  assert.equal(await page.locator('.choices [aria-pressed="true"]').count(), 0);
});

test("an answer is marked only where it is sure to count", async () => {
  /** @type {(list: string, again?: string, text?: string) => Promise<string>} */
  const call = async (list, again = "", text = "Dry?") => {
    const { id } = await ask("clinic", "POST", `alerts?ask=Yes,No&reply_to=${again}`, { list, body: btoa(text) });
    while ((await ask("clinic", "GET", `alerts/${id}`)).delivered < 1);
    return id;
  };
  const older = await call("clinic");
  await call("clinic\nhome");
  await call("clinic", older);
  await call("clinic", older);
  await call("clinic", "", "Hurt?");
  const page = await fresh("clinic");
  /** @type {(question: number, name: string, ...want: string[]) => Promise<void>} */
  const answer = async (question, name, ...want) => {
    const choices = page.locator(".choices").nth(question);
    await choices.locator("button:enabled", { hasText: name }).press("Enter");
    await choices.getByRole("button", { name, pressed: true }).waitFor();
    assert.deepEqual(await marks(page), want);
  };
  await answer(0, "Yes", "Yes", "", "", "", "");
  await answer(1, "No", "Yes", "No", "", "", "");
  await answer(2, "Yes", "Yes", "", "Yes", "Yes", "");
  await answer(3, "No", "", "", "No", "No", "");
  await answer(4, "Yes", "", "", "No", "No", "Yes");
});
