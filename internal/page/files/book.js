// The conversations, folded from the entries that the node keeps.

/** @import { ConversationPage, Entry } from "../types.js" */
import { call, sleep } from "./api.js";
import { explain, warn } from "./dom.js";
import { taken } from "./drafts.js";

const waitSeconds = 25;
const hiddenPauseSeconds = 10;
const retrySeconds = 2;

export const book = {
  loaded: false,
  kept: false,
  gap: false,
  inboxCursor: "",
  /** @type {Map<string, Entry[]>} by the other node, the one with the newest message last */
  threads: new Map(),
};

/** @type {Map<string, Entry>} by kind and id */
const messages = new Map();

/** @param {Entry} entry */
function enter(entry) {
  if (entry.key) taken(entry.key);
  if (entry.kind === "gap") {
    book.gap = true;
  } else if (entry.kind === "cancel") {
    Object.assign(messages.get(`sent ${entry.id}`) ?? {}, { cancelled: true });
  } else if (entry.kind === "outcome") {
    Object.assign(messages.get(`sent ${entry.id}`) ?? {}, { state: entry.state, reason: entry.reason });
  } else if (!messages.has(`${entry.kind} ${entry.id}`)) {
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
      Object.assign(book, { gap: false, threads: new Map() });
    }
    page.entries.forEach(enter);
    cursor = page.cursor;
    Object.assign(book, { loaded: !page.more, kept: page.kept, inboxCursor: page.inbox_cursor });
    warn("book", page.trouble && `New messages may not show here, because the node cannot save them: ${page.trouble}`);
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

/** @param {string} peer */
const receivedFrom = (peer) => (book.threads.get(peer) ?? []).filter((message) => message.kind === "received");
