// A home writes to a role that two clinics serve.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { ask } from "./clinic.js";
import { browser, complaints, inspect, kill, open, phone, say, see, start, voltmesh, writeTo } from "./rig.js";

after(() => browser.close());

for (const node of ["home", "second"]) await ask(node, "PUT", "conversations");
const home = await open("home", phone);
await writeTo(home, "duty-nurse");

test("the page says which member got a letter, and the member's page says whom it is for", async () => {
  await kill("first");
  await say(home, "Need insulin");
  await see(home, ".bubble", "Need insulin", "Delivered to second");
  await home.reload();
  await see(home, ".bubble", "Need insulin", "Delivered to second");

  const second = await open("second", phone);
  await writeTo(second, "home");
  await see(second, ".bubble", "Need insulin", "It is for duty-nurse");
  await inspect(second, "role-member");
});

test("a letter that waits for every member is not called mistyped, and is offered no couriers", async () => {
  await kill("second");
  await say(home, "Need water");
  await see(home, ".bubble", "Need water", "There is no answer from duty-nurse");
  const bubble = home.locator(".bubble", { hasText: "Need water" });
  assert.deepEqual(await bubble.getByRole("button").allTextContents(), ["Cancel"]);
  await inspect(home, "role-waiting");

  await start("first");
  await see(home, ".bubble", "Need water", "Delivered to first");
  assert.deepEqual(complaints, []);
});

test("the role's conversation leads to its member's answer, which says what it follows", async () => {
  await voltmesh("first", ["send", "home", "A boat is coming", "--wait"]);
  await home.getByRole("link", { name: /first has written since \(1 new message\).*A boat is coming/ }).click();
  await see(home, "#peer", "first");
  await see(home, ".bubble", "A boat is coming", /your message to duty-nurse: .Need water/);
  await inspect(home, "role-answer");
  await home.getByRole("link", { name: "It follows" }).click();
  await see(home, "#peer", "duty-nurse");
});

test("a role's route names its members", async () => {
  await home.getByRole("link", { name: "Route" }).click();
  await see(home, "#route-note", "duty-nurse is a role", "first, second");
  assert.deepEqual(complaints, []);
});
