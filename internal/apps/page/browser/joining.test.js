// A new node is set up and gets its friends from a phone on plain HTTP, and another by TLS. Every code is read from a picture of the screen.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import decodeQR from "qr/decode.js";
import { browser, complaints, goTo, inspect, open, otherName, phone, routeOnce, run, see, visit, voltmesh } from "./rig.js";

/** @import { Page } from "playwright-core" */

after(async () => {
  await browser.close();
  assert.deepEqual(complaints, []);
});

const link = (await voltmesh("home", ["setup"])).replace("https://127.0.0.1", `http://${otherName}`);
const base = link.replace(/#.*/, "");
const home = await visit(base, phone);
const [harbor, school] = [await open("harbor", phone), await open("school", phone)];
const table = await browser.newPage({ viewport: { width: 1600, height: 1200 } });

/**
 * Returns a JPEG of some markup, askew, dim and out of focus.
 * @param {string} markup
 */
async function photograph(markup) {
  const lens = "transform: perspective(1800px) rotateY(12deg) rotate(8deg); filter: blur(1px) contrast(0.7)";
  await table.setContent(`<body style="background: #765; display: grid; place-items: center; height: 95vh"><div style="${lens}">${markup}`);
  return table.screenshot({ type: "jpeg", quality: 60 });
}

/** @type {(page: Page, id: string) => Promise<Buffer>} */
const ofScreen = async (page, id) =>
  photograph(`<img width="800" src="data:image/png;base64,${(await page.locator(id).screenshot()).toString("base64")}">`);

/** @type {(node: string, args: string[]) => Promise<Buffer>} */
async function ofTerminal(node, args) {
  const rows = (await run(node, args)).stderr.split("\n").filter((row) => row.startsWith("█"));
  assert.ok(rows.length > 0 && rows.every((row) => row.length <= 80));
  return photograph(`<pre style="font: 18px/21px 'DejaVu Sans Mono', monospace; color: white; background: black">${rows.join("\n")}`);
}

/**
 * Stands in for a phone's camera app.
 * @param {Buffer} photo
 */
async function scan(photo) {
  const grey = await table.evaluate(async (base64) => {
    const pen = new OffscreenCanvas(1600, 1200).getContext("2d");
    pen?.drawImage(await createImageBitmap(await (await fetch(`data:image/jpeg;base64,${base64}`)).blob()), 0, 0);
    const greens = pen?.getImageData(0, 0, 1600, 1200).data.filter((_, i) => i % 4 === 1);
    return new TextDecoder().decode(greens?.map((green) => green >> 1));
  }, photo.toString("base64"));
  const data = new Uint8Array(4 * grey.length).map((_, i) => (i % 4 === 3 ? 255 : 2 * grey.charCodeAt(i >> 2)));
  return decodeQR({ width: 1600, height: 1200, data });
}

/** @type {(page: Page, label: string, buffer: Buffer) => Promise<void>} */
async function hand(page, label, buffer) {
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), page.getByRole("button", { name: label }).click()]);
  await chooser.setFiles({ name: "photo.jpg", mimeType: "image/jpeg", buffer });
}

test("a stranger cannot begin", async () => {
  await see(home, "#locked", "A new node has a link");
  await home.goto(`${link}X`);
  await see(home, "#unlock output", "link is wrong");
  assert.equal(await home.evaluate(() => isSecureContext), false);
});

test("the node gets its name by one scanned exchange, though the last answer is lost", async () => {
  await home.goto(link);
  await home.getByLabel("This node's name").fill("Home 12");
  await home.getByRole("button", { name: "Next" }).click();
  await see(home, "#naming output", "not a name");
  await home.getByLabel("This node's name").fill("Home-12 ");
  await home.getByRole("button", { name: "Next" }).click();
  const request = await scan(await ofScreen(home, "#request-code"));
  await inspect(home, "setup");

  const volunteer = await visit(request, phone);
  await see(volunteer, "#pass", "new node's request");
  const certificate = await ofTerminal("authority", ["network", "enroll", request, "--qr"]);
  await hand(home, "Use the camera", await photograph("a cat"));
  await see(home, "#join output", "No code was found");
  await hand(home, "Use the camera", certificate);
  await see(home, "#join output", "home-12 of the network harborline");
  await home.goto("about:blank");
  await home.goto(await scan(certificate));
  await see(home, "#join output", "home-12 of the network harborline");
  await inspect(home, "setup-join");

  await home.getByLabel("Passphrase for a backup").fill("five random words are good");
  await home.getByRole("button", { name: "Join" }).click();
  await see(home, "#join output", "without https");
  await home.getByLabel("Passphrase for a backup").fill("");
  /** @param {import("playwright-core").Dialog} dialog */
  const agree = (dialog) => (/this page can never make one/.test(dialog.message()) ? dialog.accept() : dialog.dismiss());
  home.on("dialog", agree);

  await routeOnce(home, "**/setup/join", (route) =>
    route.fetch({ url: route.request().url().replace(otherName, "127.0.0.1") }).then(() => route.abort()),
  );
  await home.getByRole("button", { name: "Join" }).click();
  await see(home, "#join output", "does not answer");
  while (!(await voltmesh("home", ["status"]).catch(() => "")));
  await home.getByRole("button", { name: "Join" }).click();
  await see(home, "#links", "No friends yet");
  home.off("dialog", agree);
});

test("it gets its first friend by another", async () => {
  await goTo(harbor, "Friends");
  await hand(home, "Choose a picture", await ofScreen(harbor, "#card-code"));
  await see(home, "#add output", "card of harbor");
  await home.getByRole("button", { name: "Add friend" }).click();
  await see(home, "#links li", "harbor", "Not connected");

  const card = await ofScreen(home, "#card-code");
  await inspect(home, "card");
  const own = new URL(harbor.url()).host;
  const tab = await harbor.context().newPage();
  await tab.goto(await scan(card));
  await tab.getByLabel("Your own node's page", { exact: true }).fill(own);
  await inspect(tab, "passing");
  await tab.getByRole("button", { name: "Go there" }).click();
  await see(tab, "#add output", "card of home-12");
  assert.doesNotMatch(await voltmesh("harbor", ["friend", "list"]), /home-12/);
  await tab.getByRole("button", { name: "Add friend" }).click();
  await see(home, "#links li", "harbor", "ms away");
});

test("where there is a live camera, it reads a terminal's code and is switched off", async () => {
  await goTo(school, "Friends");
  const photo = await ofTerminal("harbor", ["friend", "card", "--qr"]);
  const stream = await school.evaluateHandle(async (bytes) => {
    const picture = await createImageBitmap(new Blob([Uint8Array.from(atob(bytes), (byte) => byte.charCodeAt(0))]));
    const canvas = Object.assign(document.createElement("canvas"), { width: picture.width, height: picture.height });
    setInterval(() => canvas.getContext("2d")?.drawImage(picture, 0, 0), 300);
    const stream = canvas.captureStream();
    navigator.mediaDevices.getUserMedia = async () => stream;
    return stream;
  }, photo.toString("base64"));
  await school.getByRole("button", { name: "Use the camera" }).click();
  await see(school, "#add output", "card of harbor");
  assert.equal(await stream.evaluate(({ active }) => active), false);
  await school.goto(school.url().replace(/#.*/, ""));
});

test("it invites a name, which accepts with one tap", async () => {
  for (const name of ["shcool", "School"]) {
    await home.getByLabel("Invite a name").fill(name);
    await home.getByRole("button", { name: "Invite", exact: true }).click();
    await see(home, "#invitations li", name.toLowerCase());
  }
  await home.getByRole("button", { name: "Withdraw shcool" }).tap();
  await see(home, "#invitations li", "shcool is withdrawn");
  await see(school, "#warnings", "home-12 wants to be friends");
  await school.getByRole("link", { name: "Answer" }).tap();
  await inspect(school, "invited");
  await inspect(home, "inviting");
  await school.getByRole("button", { name: "Accept home-12" }).tap();
  await see(home, "#links li", "school", "ms away");
  await see(school, "#invitations li", "home-12 has become a friend");
  assert.equal(await school.locator("#warnings").innerText(), "");
});

test("the owner's token opens a second phone, and the setup link no longer does", async () => {
  const second = await visit(link, phone);
  await see(second, "#unlock output", "set up with it already");
  await goTo(home, "This node");
  await home.getByRole("button", { name: "Copy token" }).click();
  await second.getByLabel("Link or token").fill(await home.getByLabel("Your token").inputValue());
  await second.getByRole("button", { name: "Open" }).click();
  await see(second, "#summary", "2 of 2");
});

test("a node that joins with a passphrase gives its backup", async () => {
  const cabin = await visit((await voltmesh("cabin", ["setup"])).replace("127.0.0.1", otherName), phone);
  await cabin.getByLabel("This node's name").fill("..");
  await cabin.getByRole("button", { name: "Next" }).click();
  await see(cabin, "#naming output", "letters, digits and hyphens");
  await cabin.getByLabel("This node's name").fill("cabin");
  await cabin.getByRole("button", { name: "Next" }).click();
  await cabin.getByLabel("Passphrase for a backup").fill("short");
  await cabin.locator("#certificate").fill(await voltmesh("authority", ["network", "enroll", await cabin.inputValue("#own-request")]));
  await cabin.getByRole("button", { name: "Join" }).click();
  await see(cabin, "#join output", "at least 12");
  await cabin.getByLabel("Passphrase for a backup").fill("five random words are good");
  // The second half of a double tap comes just as the button changes.
  await cabin
    .locator("#go-on")
    .evaluate((/** @type {HTMLElement} */ button) => new MutationObserver(() => button.click()).observe(button, { childList: true }));
  const [backup] = await Promise.all([cabin.waitForEvent("download"), cabin.getByRole("button", { name: "Join" }).click()]);
  assert.match(await readFile(await backup.path(), "utf8"), /^-----BEGIN AGE ENCRYPTED FILE/);
  await inspect(cabin, "setup-backup");
  await cabin.getByRole("button", { name: "Go on" }).click();
  await see(cabin, "#links", "No friends yet");
});

test("the browser that set a node up asks before it drops its token, and the advice works on the Wi-Fi", async () => {
  const asked = new Promise((resolve) => home.once("dialog", (dialog) => dialog.dismiss().then(() => resolve(dialog.message()))));
  await home.getByRole("button", { name: "Sign out" }).press("Enter");
  assert.match(await asked, /the only token/);
  await home.reload();
  await see(home, "#summary", "2 of 2");
  await see(await visit(base, phone), "#unlock", "voltmesh token add");
});

test("an address that is none is refused in words", async () => {
  const page = await visit(`${base}#voltmesh-card-v1-a`, phone);
  await page.locator("#own-page").fill("::");
  await page.getByRole("button", { name: "Go there" }).click();
  await see(page, "#onward output", "This is no address");
});
