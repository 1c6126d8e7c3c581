// A clinic mutes a home that floods it, and saves its log.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { browser, complaints, goTo, inspect, listen, open, phone, see, voltmesh } from "./rig.js";

after(async () => {
  await browser.close();
  assert.deepEqual(complaints, []);
});

const clinic = await open("clinic", phone);
clinic.on("dialog", (dialog) => dialog.accept());
const rang = () => clinic.locator("body.rang").count();

test("a muted name has no red bar before the conversations are started", async () => {
  await voltmesh("home-1", ["send", "clinic", "first", "--urgent", "--wait"]);
  await see(clinic, "#alarm a", "home-1");
  await voltmesh("clinic", ["mute", "Home-1"]);
  await clinic.locator("#alarm a").waitFor({ state: "detached" });
  await see(clinic, "#in-inbox", /^The inbox holds 1 message/);
  await voltmesh("clinic", ["unmute", "home-1"]);
  await see(clinic, "#alarm a", "home-1");
});

test("a name that the page mutes is kept and counted, and another still rings", async () => {
  await clinic.getByRole("button", { name: "Start" }).click();
  await clinic.locator("#peers a").click();
  await clinic.getByRole("button", { name: "Mute", exact: true }).click();
  await see(clinic, "#peer-muted", "home-1 does not ring");
  await inspect(clinic, "muted-thread");
  await clinic.locator("#peers a[aria-current] .badge").waitFor({ state: "detached" });
  await clinic.locator("#back").click();
  await listen(clinic);
  for (const text of ["a", "b", "c"]) await voltmesh("home-1", ["send", "clinic", text, "--urgent", "--wait"]);
  await see(clinic, "#peers a", "home-1", "Muted", "Urgent · 3 new");
  assert.deepEqual([await rang(), await clinic.locator("#alarm a").count(), await clinic.title()], [0, 0, "(3) Voltmesh"]);

  await voltmesh("home-2", ["send", "clinic", "chest pain", "--urgent", "--wait"]);
  await see(clinic, "#alarm a", /^Urgent: home-2chest pain$/);
  assert.equal(await rang(), 1);
  await inspect(clinic, "muted-list");
  assert.equal(await voltmesh("clinic", ["mute"]), "home-1");
});

test("the muted names are listed, and one that is unmuted has the red bar again", async () => {
  await goTo(clinic, "This node");
  await clinic.getByRole("button", { name: "Unmute home-1" }).click();
  await see(clinic, "#alarm a", "and 3 more");
  await clinic.locator("#muted").waitFor({ state: "hidden" });
});

test("the log has each message, muted or not", async () => {
  const [file] = await Promise.all([clinic.waitForEvent("download"), clinic.getByRole("button", { name: "Save the log" }).click()]);
  const rows = (await readFile(await file.path(), "utf8")).trimEnd().split("\n");
  assert.match(rows[0] ?? "", /^\uFEFFdate,/);
  const text = (rows[0] ?? "").split(",").indexOf("text");
  assert.deepEqual(
    rows.slice(1).map((row) => row.split(",")[text]),
    ["first", "a", "b", "c", "chest pain"],
  );
  await inspect(clinic, "log");
});

test("removing says that the log loses rows, and erasing keeps what was typed in a conversation that stays", async () => {
  await clinic.evaluate(() => localStorage.setItem("typed home-2", JSON.stringify({ text: "On our way" })));
  await clinic.getByRole("button", { name: "Erase conversations" }).click();
  await see(clinic, "#erase output", "are erased");
  await clinic.evaluate(() => location.assign("#/messages/home-2"));
  await see(clinic, ".bubble", "chest pain");
  assert.equal(await clinic.inputValue("#text"), "On our way");
  const asked = clinic.waitForEvent("dialog");
  await clinic.locator("#remove").click();
  assert.match((await asked).message(), /log of messages/);
});
