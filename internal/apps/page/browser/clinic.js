// Steps for tests in which homes write to a clinic, whose page is open on a phone.

import { setTimeout as sleep } from "node:timers/promises";
import { open, phone, see, voltmesh, writeTo } from "./rig.js";

/** @import { Page } from "playwright-core" */

/** Longer than a message must rest on the screen to be read, and than the buttons rest after a tap. */
export const moment = () => sleep(2000);

/** @type {(node: string, method: string, path: string, body?: unknown) => Promise<any>} */
export async function ask(node, method, path, body) {
  const [origin, token] = (await voltmesh(node, ["page"])).split("#token=");
  const answer = await fetch(`${origin}v1/${path}`, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  return answer.json();
}

/** @returns {Promise<string[]>} */
export async function unread() {
  /** @type {import("../types.js").ConversationPage} */
  const { entries } = await ask("clinic", "GET", "conversations");
  return entries.filter((entry) => entry.unread).map(({ body }) => atob(body ?? "").slice(0, 20));
}

/** @type {(from: string, text: string, ...flags: string[]) => Promise<void>} */
export async function arrive(from, text, ...flags) {
  await voltmesh(from, ["send", "clinic", text, "--wait", ...flags]);
  while (!JSON.stringify(await ask("clinic", "GET", "conversations")).includes(btoa(text))) await sleep(50);
}

/** @type {(page: Page, name: string) => Promise<void>} */
export const press = (page, name) => page.getByRole("button", { name, exact: true }).click();

/** @type {(page: Page, meanwhile?: () => Promise<unknown>, text?: string) => void} */
export const agree = (page, meanwhile, text) =>
  void page.once("dialog", async (dialog) => {
    await meanwhile?.();
    await dialog.accept(text);
  });

/** @param {string} [name] the conversation to open */
export async function fresh(name) {
  const page = await open("clinic", phone);
  await see(page, "h1", "clinic");
  if (name) await writeTo(page, name);
  return page;
}
