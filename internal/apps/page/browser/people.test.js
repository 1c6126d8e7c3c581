// Two people share a shelter's node from their phones, and an office asks who is safe.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { bodies, browser, complaints, goTo, inspect, open, phone, readAll, say, see, voltmesh, writeTo } from "./rig.js";

after(() => browser.close());

/** @param {string} name */
async function join(name) {
  const token = await voltmesh("shelter", ["person", "add", name]);
  const page = await open("shelter", phone, (link) => link.replace(/token=.*/, `token=${token}`));
  await see(page, "#name", `${name}@shelter`);
  return page;
}

const [ana, bob] = [await join("ana"), await join("bob")];

test("each phone has its own conversations and unread marks", async () => {
  await voltmesh("home", ["send", "ana@shelter", "Only for Ana", "--wait"]);
  await see(ana, "#peers", "Only for Ana", "1 new");
  await writeTo(ana, "Bob@shelter");
  await say(ana, "Soup is ready");
  await see(ana, ".bubble", "Delivered");
  await see(bob, "#peers", "ana@shelter", "1 new");
  assert.equal(await bob.locator("#peers li").count(), 1);
  assert.equal(await bob.getByRole("link", { name: "Friends" }).count(), 0);
  await inspect(bob, "person");
  await bob.locator("#peers a").click();
  await see(bob, ".bubble", "Soup");
  await readAll(bob);
  assert.deepEqual(await bodies(bob), ["Soup is ready"]);
  assert.equal(await ana.locator("#unread").textContent(), "1");
  assert.equal(await voltmesh("shelter", ["inbox"]), "");
});

test("a photo is shrunk and loses its location, and a drawing that could hold a script is only a download", async () => {
  const noise = await ana.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 2000, height: 1500 });
    const pixels = new Uint8ClampedArray(2000 * 1500 * 4).map(() => Math.random() * 256);
    canvas.getContext("2d")?.putImageData(new ImageData(pixels, 2000), 0, 0);
    return canvas.toDataURL("image/jpeg").replace(/.*,/, "");
  });
  const [jpeg, place] = [Buffer.from(noise, "base64"), Buffer.from("Exif\0\0GPSLatitude")];
  const buffer = Buffer.concat([jpeg.subarray(0, 2), Buffer.from([0xff, 0xe1, 0, place.length + 2]), place, jpeg.subarray(2)]);
  assert.ok(buffer.length > 1e6);
  await ana.locator("#photo").setInputFiles({ name: "roof.jpg", mimeType: "image/jpeg", buffer });
  const shape = await bob.getByAltText("Photo").evaluate(async (/** @type {HTMLImageElement} */ photo) => {
    await photo.decode();
    return photo.naturalWidth / photo.naturalHeight;
  });
  assert.ok(Math.abs(shape - 4 / 3) < 0.01);
  const sent = JSON.parse((await voltmesh("shelter", ["inbox", "--person", "bob", "--json"])).split("\n").at(-1) ?? "");
  assert.equal(sent.type, "image/jpeg");
  assert.ok(!Buffer.from(sent.body, "base64").includes("Exif"));

  await voltmesh("shelter", ["send", "--person", "ana", "bob@shelter", "--type", "image/svg+xml", "<svg/>"]);
  const saving = bob.waitForEvent("download");
  await bob.getByRole("link", { name: "Download" }).click();
  assert.equal(await readFile(await (await saving).path(), "utf8"), "<svg/>");
  assert.equal(await bob.locator(".bubble img").count(), 1);
  await inspect(bob, "photo");
});

test("one tap answers a roll call, and the office saves it and asks the rest again", async () => {
  const [office, home] = [await open("office", phone), await open("home", phone)];
  await home.getByRole("button", { name: "Start" }).click();
  await goTo(office, "Alerts");
  await office.getByLabel("Names, one on each line").fill("shelter\nhome\noff");
  await office.getByLabel("What to tell them").fill("Are you safe?");
  await office.getByLabel("Choices for an answer").fill("Safe, Need help");
  await office.getByRole("button", { name: "Alert them" }).click();
  await home.locator("#peers a").click();
  await inspect(home, "question");
  await home.getByRole("button", { name: "Need help" }).press("Enter");
  for (const line of ["Need help: 1 (home)", "Safe: 0", "Not answered: 1", "Not reached: 1"]) await see(office, ".tally", line);
  await inspect(office, "tally");
  const saving = office.waitForEvent("download");
  await office.getByRole("button", { name: "Save as CSV" }).click();
  assert.match(
    await readFile(await (await saving).path(), "utf8"),
    /^\uFEFFnode,.*\nhome,Need help,.*\nshelter,,not answered.*\noff,,not reached/,
  );
  office.once("dialog", (dialog) => dialog.accept());
  await office.getByRole("button", { name: "Ask the rest again" }).click();
  await see(office, "#sent-alerts li", "Delivered to 1 of 1");
  assert.equal((await voltmesh("shelter", ["inbox"])).match(/Are you safe/g)?.length, 2);
  assert.deepEqual(complaints, []);
});
