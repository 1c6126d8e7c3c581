// Messages that the node has not confirmed yet. Each stays in the browser's storage, and is offered under the same
// idempotency key until it is, so neither a broken connection, a reload nor a second tab loses or doubles one.

import { call, Refusal, sleep, thisNode } from "./api.js";
import { explain } from "./dom.js";
import { bytesOf } from "./photos.js";

const maxBody = 64 * 1024;
const retrySeconds = 2;
/** By this long after its deadline, the node has ended a draft that it took. */
const lapseSeconds = 3;

/**
 * @typedef {object} Draft
 * @property {string} key its idempotency key, which sorts by age
 * @property {string} [stamp] the node's, from just before the first offer; a draft of an earlier release has none and gets none
 * @property {boolean} [untried] it has never been offered, and has no stamp yet
 * @property {string} [from] the node that it was written for, which alone is offered it
 * @property {string} [after] a cursor from before the first offer, by which the node can tell that no disk has been lost with this draft
 * @property {string} to
 * @property {string} text in base64, if it has a type
 * @property {Fields} [fields]
 * @property {boolean} urgent
 * @property {number} until its deadline, in milliseconds by this device's clock
 * @property {string} [trouble] why the latest offer failed
 * @property {boolean} [cancelling] it is offered no more, and the node is asked to cancel it in case it has it
 * @property {boolean} [stopped] the node does not have it, and never will
 * @property {string} [behind] once it is stopped, the id of the message that it is shown under, or ""
 * @property {boolean} [confirmed] the node has it, and it stands in for its entry until the page has that
 * @property {boolean} [unentered] the conversations could not take it, so it went as plain mail, and is still to be entered
 */

/** @typedef {{ type?: string, reply_to?: string, couriers?: boolean }} Fields */

/** Fires "change" when a draft comes, changes or goes, and "confirmed" when one becomes that. */
export const draftEvents = new EventTarget();

let latestCursor = "";

/** @param {string} cursor of the conversations */
export function noteCursor(cursor) {
  latestCursor = cursor;
}

/** Says how far the page has shown the conversations. */
export const lastCursor = () => latestCursor;

/** @returns {Draft[]} oldest first */
export function drafts() {
  const names = Object.keys(localStorage).filter((name) => name.startsWith("draft "));
  /** @type {Draft[]} */
  const all = names.sort().flatMap((name) => JSON.parse(localStorage.getItem(name) ?? "[]"));
  return all.filter(({ from }) => !from || from === thisNode());
}

/** @param {Draft} draft */
export function save(draft) {
  localStorage.setItem(`draft ${draft.key}`, JSON.stringify(draft));
  draftEvents.dispatchEvent(new Event("change"));
}

/** @param {string} key */
export const forget = (key) => localStorage.removeItem(`draft ${key}`);

/** @param {string} key */
const draftOf = (key) => drafts().find((draft) => draft.key === key);

/**
 * Drops a draft that the conversations have, unless it is still to be cancelled.
 * @param {string} key
 */
export function taken(key) {
  const draft = draftOf(key);
  if (!draft?.cancelling || draft.confirmed) return forget(key);
  if (!draft.stopped) return;
  save({ ...draft, stopped: false }); // another tab's offer came after the cancel
  offerDrafts();
}

/**
 * Ends drafts that the node had confirmed before the page last read the conversations. If it keeps none, they are
 * offered again until it does, so that none goes without a word.
 * @param {Draft[]} confirmed
 * @param {boolean} kept
 */
export function settle(confirmed, kept) {
  for (const draft of confirmed) {
    if (kept) forget(draft.key);
    else save({ ...draft, confirmed: false });
  }
  if (confirmed.length > 0) setTimeout(offerDrafts, kept ? 0 : 1000 * retrySeconds); // the node confirms a repeat at once
}

/**
 * An offer whose answer was lost may have been taken, so only the node can say whether this comes in time.
 * @param {string} key
 */
export function cancelDraft(key) {
  const draft = draftOf(key);
  if (draft) save({ ...draft, cancelling: true });
}

export const newKey = () => `page-${Date.now()}-${crypto.getRandomValues(new Uint32Array(3)).join("-")}`;

/**
 * A node that has lost its disk and waits for a friend takes only keys that hold this, since only those cannot be repeats.
 * @returns {Promise<string>}
 */
export const keyStamp = async () => `~${(await call("GET", "key-stamp")).stamp}`;

/** @param {Draft} draft */
const stampedKey = ({ key, stamp = "" }) => key.replace(/\/again\/|$/, (rest) => stamp + rest);

/**
 * Returns the key of the draft that an entry was offered for.
 * @param {string} key
 */
export const unstamped = (key) => key.replace(/~\w+/, "");

/** @param {Draft} draft */
export const madeAt = ({ key }) => Number(key.split("-")[1]);

/**
 * Returns the id of the message that the one with this key is sent in place of, or "". So every device knows that.
 * @param {string} key
 */
export const replaced = (key) => key.split("/again/")[1] ?? "";

/**
 * @param {string} to
 * @param {string} text
 * @param {number} seconds until the deadline
 * @param {boolean} urgent
 * @param {string} [inPlaceOf] the id of a message that failed
 * @param {Fields} [fields]
 */
export function send(to, text, seconds, urgent, inPlaceOf, fields) {
  if (new Blob([fields?.type ? bytesOf(text) : text]).size > maxBody) throw new Error("the message is too long: the limit is 64 KiB");
  const key = inPlaceOf ? `${newKey()}/again/${inPlaceOf}` : newKey();
  try {
    save({ key, from: thisNode(), after: latestCursor, untried: true, to, text, fields, urgent, until: Date.now() + 1000 * seconds });
  } catch (cause) {
    throw new Error("this browser has no room for more unsent messages: wait until some have gone, and send it then", { cause });
  }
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
    /** @type {Map<string, number>} in which turn each was last tried */
    const tried = new Map();
    const nameOf = (/** @type {Draft} */ { key, cancelling }) => `${key} ${cancelling}`;
    // Only the oldest message may be offered. It takes turns with the cancels, so that none that fails holds up another.
    for (let turn = 1; ; turn++) {
      const waiting = drafts().filter((draft) => draft.to === to && !draft.stopped && (!draft.confirmed || draft.unentered));
      const messages = waiting.filter((draft) => !draft.cancelling);
      const oldest = messages.find((draft) => !draft.unentered) ?? messages[0];
      const due = [...waiting.filter((draft) => draft.cancelling), ...(oldest ? [oldest] : [])];
      const [draft] = due.sort((a, b) => (tried.get(nameOf(a)) ?? 0) - (tried.get(nameOf(b)) ?? 0));
      if (!draft) return;
      tried.set(nameOf(draft), turn);
      await offer(draft);
    }
  } finally {
    offering.delete(to);
  }
}

/** @param {Draft} draft */
async function stamp({ key }) {
  const stamp = await keyStamp();
  const draft = draftOf(key); // another tab may have offered it meanwhile
  if (draft?.untried) save({ ...draft, stamp, untried: false });
}

/** @param {Draft} offered */
async function offer(offered) {
  const { key, after = "", to, text, fields = {}, urgent, until, cancelling, unentered } = offered;
  const seconds = Math.min(Math.floor((until - Date.now()) / 1000), 7 * 86400);
  if (seconds < 1 && !cancelling) return seconds < -lapseSeconds ? cancelDraft(key) : sleep(1);
  try {
    if (offered.untried) return await stamp(offered);
    const { couriers, ...ofLetter } = fields;
    const terms = new URLSearchParams([["urgent", String(urgent)], ...Object.entries(ofLetter)]);
    const options = { body: fields.type ? bytesOf(text) : text, headers: { "Idempotency-Key": stampedKey(offered) } };
    const path = cancelling
      ? `conversations/${to}/cancel?after=${encodeURIComponent(after)}&`
      : `conversations/${to}?deadline=${seconds}s&`;
    /** @type {{ id: string }} */
    const { id } = await call("POST", `${path}${terms}`, options).catch(async (error) => {
      if (cancelling || unentered || !(error instanceof Refusal) || error.status !== 500) throw error;
      // The node may only have failed to enter it. Once it has the message, later ones need not wait for that.
      await call("POST", `send/${to}?deadline=${seconds}s&${terms}`, options);
      const draft = draftOf(key);
      if (draft && !draft.cancelling) save({ ...draft, confirmed: true, unentered: true });
      throw error;
    });
    // If that fails, the message has the button for it.
    if (couriers && !cancelling) await call("POST", `sent/${encodeURIComponent(id)}/couriers`).catch(() => {});
    const draft = draftOf(key);
    if (!draft || draft.cancelling !== cancelling) return taken(key);
    save({ ...draft, confirmed: true, unentered: false, trouble: "" });
    draftEvents.dispatchEvent(new Event("confirmed"));
  } catch (error) {
    const refusal = error instanceof Refusal ? error : undefined;
    const stopped = refusal && [400, 404, 413].includes(refusal.status);
    const trouble = refusal?.status === 404 ? "The node never took it, so it will not arrive." : explain(error);
    const draft = draftOf(key); // it may have been cancelled meanwhile
    if (draft) save({ ...draft, stopped, trouble });
    // A long pause would hold up a cancel.
    if (!stopped) await sleep(Math.min(refusal?.retryAfter || retrySeconds, 2 * retrySeconds));
  }
}
