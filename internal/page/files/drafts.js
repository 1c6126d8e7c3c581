// Messages that the node has not confirmed yet. Each stays in the browser's storage, and is offered under the same
// idempotency key until it is, so neither a broken connection, a reload nor a second tab loses or doubles one.

import { call, Refusal, sleep } from "./api.js";
import { explain } from "./dom.js";

const maxBody = 64 * 1024;
const retrySeconds = 2;

/**
 * @typedef {object} Draft
 * @property {string} key its idempotency key, which sorts by age
 * @property {string} to
 * @property {string} text
 * @property {boolean} urgent
 * @property {number} until its deadline, in milliseconds by this device's clock
 * @property {string} [trouble] why the latest offer failed
 * @property {boolean} [stopped] it is offered no more
 */

/** Fires "change" when a draft comes, changes or goes. */
export const draftEvents = new EventTarget();

/** @returns {Draft[]} oldest first */
export function drafts() {
  const names = Object.keys(localStorage).filter((name) => name.startsWith("draft "));
  return names.sort().flatMap((name) => JSON.parse(localStorage.getItem(name) ?? "[]"));
}

/** @param {Draft} draft */
function save(draft) {
  localStorage.setItem(`draft ${draft.key}`, JSON.stringify(draft));
  draftEvents.dispatchEvent(new Event("change"));
}

/** @param {string} key */
export const forget = (key) => localStorage.removeItem(`draft ${key}`);

/**
 * @param {string} to
 * @param {string} text
 * @param {number} seconds until the deadline
 * @param {boolean} urgent
 */
export function send(to, text, seconds, urgent) {
  if (new Blob([text]).size > maxBody) throw new Error("the message is too long: the limit is 64 KiB");
  const key = `page-${Date.now()}-${crypto.getRandomValues(new Uint32Array(3)).join("-")}`;
  save({ key, to, text, urgent, until: Date.now() + 1000 * seconds });
  offerDrafts();
}

/** @type {Set<string>} */
const offering = new Set();

/** Offers the drafts for each name in order. One name that is refused does not hold up the others. */
export function offerDrafts() {
  for (const { to } of drafts()) if (!offering.has(to)) offerAll(to);
}

/** @param {string} to */
async function offerAll(to) {
  offering.add(to);
  try {
    const next = () => drafts().find((draft) => draft.to === to && !draft.stopped);
    for (let draft = next(); draft; draft = next()) await offer(draft);
  } finally {
    offering.delete(to);
  }
}

/** @param {Draft} draft */
async function offer(draft) {
  const seconds = Math.floor((draft.until - Date.now()) / 1000);
  if (seconds < 1) return save({ ...draft, stopped: true, trouble: "The node did not confirm it in time." });
  try {
    const path = `conversations/${draft.to}?deadline=${Math.min(seconds, 7 * 86400)}s&urgent=${draft.urgent}`;
    await call("POST", path, { body: draft.text, headers: { "Idempotency-Key": draft.key } });
    forget(draft.key);
    draftEvents.dispatchEvent(new Event("change"));
  } catch (error) {
    const refusal = error instanceof Refusal ? error : undefined;
    const stopped = refusal && [400, 409, 413].includes(refusal.status);
    if (drafts().some(({ key }) => key === draft.key)) save({ ...draft, stopped, trouble: explain(error) });
    await sleep(refusal?.retryAfter || retrySeconds);
  }
}
