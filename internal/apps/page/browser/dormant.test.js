// A home with only a phone loses its disk while one of its friends is off.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { browser, complaints, folderOf, goTo, inspect, kill, phone, say, see, start, visit, voltmesh, writeTo } from "./rig.js";

after(async () => {
  await browser.close();
  assert.deepEqual(complaints, []);
});

const passphrase = "salt kelp rope gull tide";
const home = await visit(await voltmesh("home", ["setup"]), phone);
let backup = "";

async function drown() {
  await voltmesh("home", ["send", "harbor", "all before this has its copy", "--wait"]);
  await kill("home");
  await start("home", { wiped: true });
}

/** @type {(file: string, words: string) => Promise<void>} */
async function signIn(file, words) {
  await home.getByRole("link", { name: "Sign in again" }).click();
  await home.getByLabel("A backup, or node.key").setInputFiles(file);
  await home.getByLabel("The backup's passphrase").fill(words);
  await home.getByRole("button", { name: "Sign in", exact: true }).click();
}

test("the home is set up, and writes", async () => {
  await home.getByLabel("This node's name").fill("home");
  await home.getByRole("button", { name: "Next" }).click();
  await home.locator("#ask").waitFor();
  await home.locator("#certificate").fill(await voltmesh("authority", ["network", "enroll", await home.inputValue("#own-request")]));
  await home.getByLabel("Passphrase for a backup").fill(passphrase);
  const [file] = await Promise.all([home.waitForEvent("download"), home.getByRole("button", { name: "Join" }).click()]);
  backup = await file.path();
  await home.getByRole("button", { name: "Go on" }).click();
  await home.getByLabel("Their card").waitFor();
  for (const name of ["harbor", "school"]) {
    await voltmesh(name, ["friend", "add", await voltmesh("home", ["friend", "card"])]);
    await voltmesh("home", ["friend", "add", await voltmesh(name, ["friend", "card"])]);
    await see(home, "#links li", name, "ms away");
  }
  await goTo(home, "Messages");
  await home.getByRole("button", { name: "Start" }).click();
  await writeTo(home, "harbor");
  await say(home, "Before the flood");
  await see(home, ".bubble", "Before the flood", "Delivered");
});

test("its old token is told why it is refused, and a backup signs it in", async () => {
  await kill("school");
  await drown();
  await see(home, "#warnings", "cannot tell whether this browser is still allowed in");
  await say(home, "We are dry");
  await voltmesh("harbor", ["send", "home", "Do you need help?", "--urgent", "--wait"]);
  await signIn(backup, "some other five words here");
  await see(home, "#sign-in output", "passphrase does not open it");
  await inspect(home, "sign-in");
  await Promise.all([home.waitForEvent("load"), signIn(backup, passphrase)]);
  await see(home, "#alarm", "Do you need help?");
  await goTo(home, "Messages");
  await see(home, "#partial", "until this node has heard from all its friends");
  await writeTo(home, "harbor");
  await see(home, ".bubble", "We are dry", "Delivered");
  assert.doesNotMatch(await home.locator("#warnings").innerText(), /allowed in/);
  await home.goBack();
});

test("removing the absent friend says that the wait goes on", async () => {
  await goTo(home, "Friends");
  const asked = new Promise((resolve) => home.once("dialog", (dialog) => dialog.dismiss().then(() => resolve(dialog.message()))));
  await home.getByRole("button", { name: "Remove school" }).click();
  assert.match(await asked, /still waits.*Give up/);
});

test("with no backup, the key's file from the card signs it in, and only then can it give a friend up", async () => {
  await drown();
  await goTo(home, "This node");
  home.on("dialog", (dialog) => dialog.accept());
  await see(home, "#warnings", "allowed in");
  await home.getByRole("button", { name: "Give up school" }).click();
  await see(home, "#awaited output", "before the node lost its disk");
  await signIn(join(folderOf("harbor"), "node.key"), "");
  await see(home, "#sign-in output", "does not have this node's key");
  await Promise.all([home.waitForEvent("load"), signIn(join(folderOf("home"), "node.key"), "")]);
  await home.getByRole("button", { name: "Give up school" }).click();
  await home.locator("#awaited").waitFor({ state: "hidden" });
});
