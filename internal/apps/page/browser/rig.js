// The nodes that cmd/voltmesh/page_test.go has started, and a browser to open their pages in.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import axe from "axe-core";
import { chromium } from "playwright-core";

/** @import { BrowserContextOptions, Page } from "playwright-core" */

/** @type {{ program: string, chromium: string, dirs: Record<string, string>, pids: Record<string, number> }} */
const rig = JSON.parse(process.env.VOLTMESH_RIG ?? assert.fail("run this with: go test ./cmd/voltmesh -run Browser"));

/** Delivery resumes within 30 s, and the machine may be busy. */
export const patience = 40_000;

export const desktop = { viewport: { width: 1100, height: 680 } };
export const phone = { viewport: { width: 360, height: 700 }, isMobile: true, hasTouch: true };

/** A name that leads to the nodes too, as after DNS rebinding. Like any address but loopback, it is no secure context. */
export const otherName = "node.test";

/** @param {...string} flags */
export const launch = (...flags) =>
  chromium.launch({
    executablePath: rig.chromium,
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-first-run",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
      `--host-resolver-rules=MAP ${otherName} 127.0.0.1`,
      ...flags,
    ],
  });

export const browser = await launch("--ignore-certificate-errors");

/** @param {string} node */
export const folderOf = (node) => rig.dirs[node] ?? assert.fail(node);

/**
 * Runs a command on a node, and returns what it prints.
 * @param {string} node
 * @param {string[]} args
 * @param {Uint8Array} [input]
 */
export function run(node, args, input) {
  const running = promisify(execFile)(rig.program, ["--dir", folderOf(node), ...args], { timeout: patience });
  running.child.stdin?.end(input);
  return running;
}

/** @param {Parameters<typeof run>} command */
export const voltmesh = async (...command) => (await run(...command)).stdout.trim();

/**
 * @param {string} node
 * @param {"SIGSTOP" | "SIGCONT" | "SIGKILL"} name
 */
export const signal = (node, name) => process.kill(rig.pids[node] ?? assert.fail(node), name);

/** @param {string} node */
const answers = (node) => voltmesh(node, ["status"]).then(Boolean, () => false);

/** @param {string} node */
export async function kill(node) {
  signal(node, "SIGKILL");
  while (await answers(node)) await sleep(50);
}

/**
 * Starts a node that was killed, until the tests end.
 * @param {string} node
 */
export async function start(node, { wiped = false } = {}) {
  const dir = folderOf(node);
  if (wiped) await rm(join(dir, "data"), { recursive: true, maxRetries: 5 });
  const running = spawn(rig.program, ["run", "--dir", dir], { stdio: "ignore" });
  running.unref();
  process.on("exit", () => running.kill("SIGKILL"));
  rig.pids[node] = running.pid ?? assert.fail(node);
  while (!(await answers(node))) await sleep(50);
}

/** @type {string[]} errors in scripts, breaches of the security policy, and requests to anything but the node */
export const complaints = [];

/**
 * Opens a node's link on a device that has never seen it.
 * @param {string} node
 * @param {BrowserContextOptions} device
 * @param {(link: string) => string} change
 */
export async function open(node, device, change = (link) => link) {
  const link = await voltmesh(node, ["page"]);
  const page = await visit(link, device, change);
  // A reload before the node has accepted or refused the token would lose it.
  await page.waitForFunction(() => localStorage.getItem("token") ?? document.querySelector("#unlock output")?.textContent);
  return page;
}

/**
 * Is like open, for any link.
 * @param {string} link
 * @param {BrowserContextOptions} device
 * @param {(link: string) => string} change
 */
export async function visit(link, device, change = (link) => link) {
  const page = await (await browser.newContext({ ...device, ignoreHTTPSErrors: true })).newPage();
  page.context().setDefaultTimeout(patience);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (line) => /Content Security Policy|Trusted/.test(line.text()) && complaints.push(line.text()));
  page.on("request", (request) => new URL(request.url()).origin === new URL(link).origin || complaints.push(request.url()));
  await page.goto(change(link));
  return page;
}

/**
 * Waits for an element that holds all the texts.
 * @param {Page} page
 * @param {string} selector
 * @param {...(string | RegExp)} texts
 */
export function see(page, selector, ...texts) {
  return texts.reduce((found, hasText) => found.filter({ hasText }), page.locator(selector)).waitFor();
}

/**
 * Checks that what is shown is accessible and fits the screen, light and dark. With VOLTMESH_SCREENSHOTS set to a
 * folder, it also saves pictures there.
 * @param {Page} page
 * @param {string} name
 */
export async function inspect(page, name) {
  await page.evaluate(axe.source);
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    const folder = process.env.VOLTMESH_SCREENSHOTS;
    if (folder) await page.screenshot({ path: join(folder, `${name}-${colorScheme}.png`), caret: "initial" });
    /** @type {axe.AxeResults} */
    const { violations } = await page.evaluate("axe.run({ preload: false })");
    assert.deepEqual(
      violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${name}, ${colorScheme}: ${id}: ${html}`)),
      [],
    );
  }
  const tooWide = await page.evaluate(() =>
    [...document.querySelectorAll("html, main, #scroller, #list")]
      .filter((each) => each.scrollWidth > each.clientWidth)
      .map((each) => each.tagName + each.id),
  );
  assert.deepEqual(tooWide, [], name);
}

/**
 * @param {Page} page
 * @param {string} name
 */
export async function writeTo(page, name) {
  await page.getByLabel("Write to a name").fill(name);
  await page.getByRole("button", { name: "Write", exact: true }).click();
  await see(page, "#peer", name.trim().toLowerCase());
}

/**
 * @param {Page} page
 * @param {string} text
 */
export async function say(page, text) {
  await page.getByLabel("Message", { exact: true }).fill(text);
  await page.getByRole("button", { name: "Send", exact: true }).click();
}

/**
 * Sends with a deadline of seconds, which the page does not offer.
 * @param {Page} page
 * @param {string} text
 */
export async function sayBriefly(page, text) {
  const deadline = page.getByLabel("Keep trying for");
  await deadline.evaluate((select) => select.append(new Option("3 seconds", "3")));
  await deadline.selectOption("3");
  await say(page, text);
  await deadline.selectOption("1 day");
}

/** @param {Page} page */
export const bodies = (page) => page.locator(".bubble .body").allTextContents();

/**
 * @param {Page} page
 * @param {string} name
 */
export const goTo = (page, name) => page.getByRole("navigation").getByRole("link", { name }).click();

/**
 * Waits until the open conversation has been read.
 * @param {Page} page
 */
export const readAll = (page) => page.locator("#peers a[aria-current] .badge").waitFor({ state: "detached" });

/**
 * Handles the next request that matches. The route stays, since a request that is under way as the last one goes can hang.
 * @param {Page} page
 * @param {string} pattern
 * @param {(route: import("playwright-core").Route) => Promise<unknown>} handle
 */
export function routeOnce(page, pattern, handle) {
  let handled = 0;
  return page.route(pattern, (route) => (handled++ === 0 ? handle(route) : route.fallback()));
}

/**
 * Has the body get the class "rang" at the next sound.
 * @param {Page} page
 */
export const listen = (page) =>
  page.evaluate(() => {
    const begin = OscillatorNode.prototype.start;
    OscillatorNode.prototype.start = function (when) {
      begin.call(this, when);
      document.body.classList.add("rang");
    };
  });
