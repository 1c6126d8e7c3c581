// The conversations, folded from the entries that the node keeps.

/** @import { ConversationPage, Entry } from "../types.js" */
import { call, sleep } from "./api.js";
import { explain, warn } from "./dom.js";
import { taken } from "./drafts.js";

const waitSeconds = 25;
const hiddenPauseSeconds = 10;
const retrySeconds = 2;
const idsInACall = 1000;

export const book = {
  loaded: false,
  kept: false,
  gap: false,
  inboxCursor: "",
  /** How many messages no device has shown, and whether they leave room for no more. */
  unread: 0,
  full: false,
  /** @type {Map<string, Entry[]>} by the other node, the one with the newest message last */
  threads: new Map(),
};

/** @type {Map<string, Entry>} by kind and id */
const messages = new Map();

/** @type {Set<string>} the messages that the node has been told were shown, by sender and id */
const reported = new Set();

/** @param {Entry} entry */
function enter(entry) {
  if (entry.key) taken(entry.key);
  reported.delete(`${entry.with} ${entry.id}`); // a message that is entered again is unread again
  if (entry.kind === "gap") {
    book.gap = true;
  } else if (entry.kind === "cancel") {
    Object.assign(messages.get(`sent ${entry.id}`) ?? {}, { cancelled: true });
  } else if (entry.kind === "outcome") {
    Object.assign(messages.get(`sent ${entry.id}`) ?? {}, { state: entry.state, reason: entry.reason });
  } else if (entry.kind !== "read" && !messages.has(`${entry.kind} ${entry.id}`)) {
    messages.set(`${entry.kind} ${entry.id}`, entry);
    const thread = book.threads.get(entry.with) ?? [];
    thread.push(entry);
    book.threads.delete(entry.with);
    book.threads.set(entry.with, thread);
  }
}

/**
 * Keeps the book up to date for as long as the page is open.
 * @param {() => void} changed
 */
export async function followBook(changed) {
  for (let cursor = ""; ; ) {
    // A browser opens only six connections to a node, so a hidden tab does not hold one.
    const wait = document.hidden ? 0 : waitSeconds;
    /** @type {ConversationPage} */
    let page;
    try {
      page = await call("GET", `conversations?after=${encodeURIComponent(cursor)}&wait=${wait}s`, { wait });
    } catch (error) {
      warn("book", `${explain(error)} Trying again…`);
      await sleep(retrySeconds);
      continue;
    }
    if (page.afresh) {
      messages.clear();
      reported.clear();
      Object.assign(book, { gap: false, threads: new Map() });
    }
    page.entries.forEach(enter);
    cursor = page.cursor;
    Object.assign(book, { loaded: !page.more, kept: page.kept, inboxCursor: page.inbox_cursor, unread: page.unread, full: page.full });
    warn("book", page.trouble && `New messages may not show here, because the node cannot save them: ${page.trouble}`);
    warn("full", page.full ? "Unread messages fill this page, so newer ones wait in the node's inbox. Read these to make room." : "");
    if (page.more) continue;
    changed();
    for (let slept = 0; document.hidden && slept < hiddenPauseSeconds; slept++) await sleep(1);
  }
}

/**
 * Returns the number of messages from a node that this device has not shown yet.
 * @param {string} peer
 */
export function unread(peer) {
  const received = receivedFrom(peer);
  const seen = localStorage.getItem(`seen ${peer}`);
  return received.length - 1 - received.findLastIndex((message) => message.id === seen);
}

/** @param {string} peer */
export function markSeen(peer) {
  const last = receivedFrom(peer).at(-1);
  if (last) localStorage.setItem(`seen ${peer}`, last.id);
}

/**
 * Tells the node that messages have been on a screen. Until then it never drops them.
 * @param {string} peer
 * @param {string[]} shown their ids
 */
export async function markRead(peer, shown) {
  for (const fresh = shown.filter((id) => !reported.has(`${peer} ${id}`)); fresh.length > 0; ) {
    const ids = fresh.splice(0, idsInACall);
    await call("POST", `conversations/${peer}/read`, { body: JSON.stringify({ ids }) });
    for (const id of ids) reported.add(`${peer} ${id}`);
  }
}

export async function markAllRead() {
  const all = [...book.threads.keys()].map((peer) => ({ peer, ids: receivedFrom(peer).map(({ id }) => id) }));
  for (const { peer, ids } of all) await markRead(peer, ids);
}

/** @param {string} peer */
const receivedFrom = (peer) => (book.threads.get(peer) ?? []).filter((message) => message.kind === "received");
