// A home with no terminal makes a backup, loses its machine, and is restored on a spare one.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { browser, complaints, goTo, inspect, kill, otherName, phone, routeOnce, see, visit, voltmesh } from "./rig.js";

/** @import { Page } from "playwright-core" */

after(async () => {
  await browser.close();
  assert.deepEqual(complaints, []);
});

const passphrase = "salt kelp rope gull tide";
const home = await visit(await voltmesh("home", ["setup"]), phone);
let backup = "";

/** @type {(page: Page, name: string) => Promise<void>} */
async function nameIt(page, name) {
  await page.getByLabel("This node's name").fill(name);
  await page.getByRole("button", { name: "Next" }).click();
  await page.locator("#ask").waitFor();
}

/** @param {string} name */
async function befriend(name) {
  await voltmesh(name, ["friend", "add", await voltmesh("home", ["friend", "card"])]);
  await goTo(home, "Friends");
  await home.getByLabel("Their card").fill(await voltmesh(name, ["friend", "card"]));
  await home.getByRole("button", { name: "Add friend" }).click();
  await see(home, "#links li", name, "ms away");
}

async function save() {
  await home.getByLabel("Choose a passphrase").fill(passphrase);
  const [file] = await Promise.all([home.waitForEvent("download"), home.getByRole("button", { name: "Save a backup" }).click()]);
  assert.equal(file.suggestedFilename(), "home.backup");
  return file.path();
}

test("the page asks before it joins with no backup, and warns until there is one that names a friend", async () => {
  await nameIt(home, "home");
  await home.locator("#certificate").fill(await voltmesh("authority", ["network", "enroll", await home.inputValue("#own-request")]));
  const asked = new Promise((resolve) => home.once("dialog", (dialog) => dialog.accept().then(() => resolve(dialog.message()))));
  await home.getByRole("button", { name: "Join" }).click();
  assert.match(await asked, /Join with no backup/);
  await see(home, "#warnings", "has made no backup");
  await home.getByRole("link", { name: "Make a backup" }).click();
  await home.getByLabel("Choose a passphrase").fill("short");
  await home.getByRole("button", { name: "Save a backup" }).click();
  await see(home, "#back-up output", "at least 12");
  await save();
  await see(home, "#backups li", "made for owner", "0 friends");
  await befriend("harbor");
  await see(home, "#warnings", "names no friend");
  await home.getByRole("link", { name: "Make a backup" }).click();
  backup = await save();
  await see(home, "#backups li", "1 friend");
  assert.equal(await home.locator("#warnings").innerText(), "");
  await inspect(home, "backup");
});

test("another token is told that it cannot make one", async () => {
  const token = await voltmesh("home", ["token", "add", "kitchen", "--can", "send,read,metrics,friends"]);
  const kitchen = await visit(`${new URL(home.url()).origin}/#token=${token}`, phone);
  await goTo(kitchen, "This node");
  await see(kitchen, "#no-backup", "the browser that set the node up");
  assert.equal(await kitchen.locator("#make-backup").isVisible(), false);
  await kitchen.close();
});

test("an invitation can be answered or withdrawn with no friend", async () => {
  const mistyped = { name: "shcool", state: "sent", text: "the invitation to shcool waits", left_s: 60 };
  const page = await home.context().newPage();
  await page.route("**/v1/status", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), friends: [] } }));
  await page.route("**/v1/invitations", (route) =>
    route.fulfill({ json: { invitations: [mistyped, { name: "farm", state: "received", text: "farm asks", left_s: 60 }] } }),
  );
  await page.goto(home.url());
  await page.getByRole("link", { name: "Answer" }).click();
  await see(page, "#links", "No friends yet");
  for (const name of ["Accept farm", "Decline farm", "Withdraw shcool"]) await page.getByRole("button", { name }).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
});

test("a spare machine is restored from the page, with its mail and a friend that the backup lacks", async () => {
  await befriend("school");
  await voltmesh("school", ["send", "home", "the road is open", "--wait"]);
  await home.close();
  await voltmesh("home", ["send", "harbor", "all before this has its copy", "--wait"]);
  await kill("home");

  const link = await voltmesh("spare", ["setup"]);
  const spare = await visit(link.replace("https://127.0.0.1", `http://${otherName}`), phone);
  await see(spare, "#plain-setup", "cannot make or restore a backup");
  await inspect(spare, "setup-plain");
  const secure = await visit((await spare.getByRole("link", { name: "Go on with https" }).getAttribute("href")) ?? "", phone);
  await nameIt(secure, "home");
  await secure.getByLabel("The backup's file").setInputFiles(backup);
  await secure.getByLabel("Its passphrase").fill("some other five words here");
  await secure.getByRole("button", { name: "Restore" }).click();
  await see(secure, "#restore output", "passphrase does not open it");
  await inspect(secure, "setup-restore");

  secure.on("dialog", (dialog) => dialog.accept());
  await secure.getByLabel("Its passphrase").fill(` ${passphrase} `);
  await routeOnce(secure, "**/v1/setup", (route) =>
    route.fetch({ url: route.request().url().replace(otherName, "127.0.0.1") }).then(() => route.abort()),
  );
  await secure.getByRole("button", { name: "Restore" }).click();
  await see(secure, "#restore output", "does not answer");
  await secure.getByRole("button", { name: "Restore" }).click();
  for (const name of ["harbor", "school"]) await see(secure, "#links li", name, "ms away");
  await goTo(secure, "Messages");
  await secure.getByRole("button", { name: "Start" }).click();
  await see(secure, "#peers a", "school", "the road is open");
  assert.match(await voltmesh("spare", ["friend", "list"]), /school/);
  await goTo(secure, "This node");
  await see(secure, "#backups li", "1 friend");
  await secure.getByRole("button", { name: "Save a backup" }).waitFor();
});
