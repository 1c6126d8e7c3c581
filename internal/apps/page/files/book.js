// The conversations, folded from the entries that the node keeps.

/** @import { ConversationPage, Entry } from "../types.js" */
import { call, sleep } from "./api.js";
import { warn, warnOfRetry } from "./dom.js";
import { draftEvents, drafts, noteCursor, replaced, settle, taken, unstamped } from "./drafts.js";

const waitSeconds = 25;
const hiddenPauseSeconds = 10;
const retrySeconds = 2;
const idsInACall = 500;

export const book = {
  loaded: false,
  kept: false,
  gap: false,
  /** The node is half open, so older messages wait for a friend. */
  partial: false,
  /** How many messages no device has shown, and whether they leave room for no more. */
  unread: 0,
  full: false,
  /** @type {Entry[]} the starts of urgent messages that wait for room */
  urgentWaiting: [],
  /** @type {Entry[]} each sender's newest urgent message in the inbox, for a node that keeps no conversations */
  urgentUnkept: [],
  /** @type {string[]} the names whose mail does not ring */
  muted: [],
  /** @type {Map<string, Entry[]>} by the other node, the one with the newest message last */
  threads: new Map(),
};

/** @type {Map<string, Entry>} by kind and id */
const messages = new Map();

/** @type {Set<string>} the ids of messages that another was sent in place of */
const sentAgain = new Set();

/** @param {Entry} entry */
function enter(entry) {
  if (entry.key) {
    taken(unstamped(entry.key));
    sentAgain.add(replaced(entry.key));
  }
  if (entry.kind === "gap") {
    book.gap = true;
  } else if (entry.kind === "again") {
    sentAgain.add(entry.id);
  } else if (entry.kind === "cancel") {
    Object.assign(messages.get(`sent ${entry.id}`) ?? {}, { cancelled: true });
  } else if (entry.kind === "outcome") {
    const { state, reason, no_such_person, served_by } = entry;
    Object.assign(messages.get(`sent ${entry.id}`) ?? {}, { state, reason, no_such_person, served_by });
  } else if (entry.kind === "read") {
    for (const id of entry.ids ?? []) Object.assign(messages.get(`received ${id}`) ?? {}, { unread: false });
  } else if (messages.has(`${entry.kind} ${entry.id}`)) {
    Object.assign(messages.get(`${entry.kind} ${entry.id}`) ?? {}, { unread: entry.unread }); // it is entered again
  } else {
    messages.set(`${entry.kind} ${entry.id}`, entry);
    const thread = book.threads.get(entry.with) ?? [];
    thread.push(entry);
    book.threads.delete(entry.with);
    book.threads.set(entry.with, thread);
  }
}

let askAfresh = () => {};
draftEvents.addEventListener("confirmed", () => askAfresh());
document.addEventListener("visibilitychange", () => document.hidden || askAfresh());

/**
 * Gives up a wait when there must be news. After a change of network a call may never be answered, though new calls are.
 * @template T
 * @param {Promise<T>} waiting
 * @returns {Promise<T | undefined>}
 */
const unlessAsked = (waiting) =>
  new Promise((resolve, reject) => {
    askAfresh = () => resolve(undefined);
    waiting.then(resolve, reject);
  });

/**
 * Keeps the book up to date for as long as the page is open.
 * @param {() => void} changed
 */
export async function followBook(changed) {
  for (let cursor = ""; ; ) {
    const confirmed = drafts().filter((draft) => draft.confirmed && !draft.unentered);
    // A browser opens only six connections to a node, so a hidden tab does not hold one.
    const wait = document.hidden || confirmed.length > 0 ? 0 : waitSeconds;
    /** @type {ConversationPage | undefined} */
    let page;
    try {
      page = await unlessAsked(call("GET", `conversations?after=${encodeURIComponent(cursor)}&wait=${wait}s`, { wait }));
    } catch (error) {
      warnOfRetry("book", error);
      await sleep(retrySeconds);
      continue;
    }
    if (!page) continue;
    if (page.afresh) {
      messages.clear();
      sentAgain.clear();
      Object.assign(book, { gap: false, threads: new Map() });
    }
    noteCursor(page.cursor);
    page.entries.forEach(enter);
    cursor = page.cursor;
    Object.assign(book, {
      loaded: !page.more,
      kept: page.kept,
      partial: page.partial ?? false,
      unread: page.unread,
      full: page.full,
      urgentWaiting: page.urgent_waiting ?? [],
      muted: page.muted ?? [],
    });
    warn("book", page.trouble && `New messages may not show here, because the node cannot save them: ${page.trouble}`);
    warn("full", page.full ? "Unread messages fill this page, so newer ones wait in the node's inbox. Read these to make room." : "");
    warn(
      "history",
      page.drops_soon
        ? "The conversations are nearly full, and will then drop their older read photos or texts. Save what you need, or remove some."
        : "",
    );
    if (page.more) continue;
    if (!page.kept && confirmed.length > 0) await sleep(retrySeconds);
    settle(confirmed, page.kept);
    changed();
    // One timer, since a browser may allow a hidden tab only one a minute.
    if (document.hidden) await unlessAsked(sleep(hiddenPauseSeconds));
  }
}

/** @returns {Entry[]} the messages that no device has shown */
export const allUnread = () => [...book.threads.values()].flat().filter((message) => message.unread);

/**
 * Returns the muted name that covers an address, if any. A node's covers its people.
 * @param {string} address
 */
export const mutedBy = (address) => [address.replace(/.*@/, ""), address].find((name) => book.muted.includes(name));

/** Returns the nodes that have written, or have taken a message. */
export function nodesInTouch() {
  const reached = (/** @type {Entry} */ { kind, state, served_by }) => kind === "received" || (state === "delivered" && !served_by);
  return new Set([...book.threads].flatMap(([name, thread]) => (thread.some(reached) ? [name.replace(/.*@/, "")] : [])));
}

/** Gives all conversations' messages together, oldest first. */
export const allMessages = () => messages.values();

/** @param {string} id */
export const sentMessage = (id) => messages.get(`sent ${id}`);

/** @param {Entry} message */
export const wasSentAgain = ({ id }) => sentAgain.has(id) || drafts().some(({ key, stopped }) => !stopped && replaced(key) === id);

/**
 * Reports whether a message has failed, and its sender has neither meant that nor dealt with it.
 * @param {Entry} message
 */
export const isFailure = (message) => message.state === "failed" && !message.cancelled && !wasSentAgain(message);

/**
 * Tells the node that messages have been on a screen. Until then it never drops them.
 * @param {string} peer
 * @param {Entry[]} shown
 */
export async function markRead(peer, shown) {
  for (let i = 0; i < shown.length; i += idsInACall) {
    const some = shown.slice(i, i + idsInACall);
    await call("POST", `conversations/${peer}/read`, { body: JSON.stringify({ ids: some.map(({ id }) => id) }) });
    for (const message of some) message.unread = false;
  }
}

export async function markAllRead() {
  const all = [...book.threads].map(([peer, thread]) => ({ peer, unread: thread.filter((message) => message.unread) }));
  for (const { peer, unread } of all) await markRead(peer, unread);
}
