// The list of conversations, and the one that is open.

/** @import { Entry, OutboxPage } from "../types.js" */
/** @import { Draft } from "./drafts.js" */
import { call, parseName } from "./api.js";
import { book, markAllRead, markRead, markSeen, unread } from "./book.js";
import { attempt, count, find, make, onSubmit, part, update } from "./dom.js";
import { cancelDraft, draftEvents, drafts, forget, send } from "./drafts.js";

const shownAtOnce = 100;
const clock = new Intl.DateTimeFormat([], { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat([], { dateStyle: "medium", timeStyle: "short" });
const scroller = part("scroller");
const text = find("text", HTMLTextAreaElement);
/** @type {Map<string, string>} what was typed in the conversations that are not open */
const typed = new Map();
let peer = "";
/** @type {number | undefined} the first message of the open conversation that is shown */
let first;
/** @type {Map<string, string>} what the oldest unsettled message to each name waits for */
let obstacles = new Map();

/** Learns what the open conversation's messages wait for. */
export async function refreshObstacles() {
  if (!book.threads.get(peer)?.some(({ kind, state, reason }) => kind === "sent" && (!state || reason === "unconfirmed"))) return;
  /** @type {OutboxPage} */
  const { messages } = await call("GET", "outbox");
  obstacles = new Map(messages.reverse().map(({ to, waiting_for }) => [to, waiting_for]));
  showMessages(peer);
}

/** @param {string} to */
function obstacle(to) {
  if (obstacles.get(to) === "name") return `Nobody called ${to} has been found: that node is off or cut off, or the name is mistyped.`;
  return obstacles.get(to) === "room" ? `The inbox or disk of ${to} is full.` : "";
}

/**
 * Returns a sent message's tone, its state in a word or two, and what that means.
 * @param {Entry} message
 * @returns {[string, string, string]}
 */
function describe({ state, reason, cancelled, with: to }) {
  if (state === "delivered") return ["good", "Delivered", cancelled ? "It was too late to cancel it." : ""];
  if (state !== "failed" && cancelled) return ["wait", "Cancelling", ""];
  if (state !== "failed") return ["wait", "Waiting", `The node has it, and keeps trying. ${obstacle(to)}`];
  if (reason === "expired") {
    const never = `It never reached ${to}, and never will.`;
    return cancelled ? ["bad", "Cancelled", never] : ["bad", "Not delivered", `Time ran out. ${never}`];
  }
  if (reason === "unconfirmed") {
    const why = cancelled ? `It is no longer sent, but there is no word from ${to}.` : `Time ran out with no word from ${to}.`;
    return ["bad", "Not confirmed", `${why} It may have arrived: you will see here once that is known. ${obstacle(to)}`];
  }
  return ["bad", "Unknown", "It may have arrived, but the record of that is lost."];
}

/** @param {Entry} message */
function bodyOf({ body = "" }) {
  const raw = atob(body);
  const bytes = new Uint8Array(raw.length).map((_, i) => raw.charCodeAt(i));
  try {
    if (bytes.length > 0) return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return make("i", {}, `Data that is not text (${count(bytes.length, "byte")})`);
  }
  return make("i", {}, "An empty message");
}

/** @param {Entry | undefined} message */
function timeOf(message) {
  if (!message?.at) return "";
  const at = new Date(message.at);
  return (at.toDateString() === new Date().toDateString() ? clock : calendar).format(at);
}

/**
 * @param {boolean} mine
 * @param {Node | string} body
 * @param {string} time
 * @param {[string, string, string]} [state] as from describe
 */
function bubble(mine, body, time, state) {
  const notes = make("p", { class: "quiet" }, time);
  if (state) notes.append(time && " · ", make("b", { class: state[0] }, state[1]), state[2] && `. ${state[2]}`);
  const speaker = make("span", { class: "unseen" }, mine ? "You: " : `${peer}: `);
  return make("li", { class: mine ? "bubble mine" : "bubble" }, speaker, make("p", { class: "body", dir: "auto" }, body), notes);
}

/**
 * @param {string} label
 * @param {string} value all that the action depends on, since a button that looks the same is kept
 * @param {() => unknown} action
 */
function button(label, value, action) {
  const made = make("button", { type: "button", class: "plain", value }, label);
  made.addEventListener("click", async () => {
    text.focus();
    await attempt("compose", action);
    showMessages(peer);
  });
  return made;
}

/** @param {Entry} message */
function messageBubble(message) {
  const { kind, id, urgent, state, cancelled } = message;
  const mine = kind === "sent";
  const item = bubble(mine, bodyOf(message), timeOf(message), mine ? describe(message) : undefined);
  if (!mine) Object.assign(item.dataset, { id, from: message.with });
  if (urgent) item.querySelector(".body")?.before(make("b", { class: "quiet bad" }, "Urgent"));
  if (mine && !state && !cancelled) item.append(button("Cancel", id, () => call("POST", `sent/${encodeURIComponent(id)}/cancel`)));
  return item;
}

/**
 * @param {Draft} draft
 * @returns {[string, string, string]}
 */
function describeDraft({ trouble = "", cancelling, stopped }) {
  if (stopped) return ["bad", "Not sent", trouble];
  if (cancelling) return ["wait", "Cancelling", `${trouble} The node may have it already. Keep this page open, and you will see here.`];
  return trouble ? ["wait", "Still sending", `${trouble} Keep this page open, and it tries again.`] : ["wait", "Sending", ""];
}

/** @param {Draft} draft */
function draftBubble(draft) {
  const { key, trouble, cancelling, stopped } = draft;
  const item = bubble(true, draft.text, "", describeDraft(draft));
  if (stopped) item.append(button("Remove", key, () => forget(key)));
  else if (trouble && !cancelling) item.append(button("Cancel", key, () => cancelDraft(key)));
  return item;
}

const scrolledToEnd = (height = scroller.clientHeight) => scroller.scrollHeight - scroller.scrollTop - height < 80;
const scrollToEnd = () => scroller.scrollTo(0, scroller.scrollHeight);

// Only a message that has been in view counts as read. If the node does not hear of it, it just keeps it.
const inView = new IntersectionObserver((changes) => {
  const shown = changes.flatMap(({ isIntersecting, target }) => (isIntersecting && target instanceof HTMLElement ? [target.dataset] : []));
  const ids = shown.flatMap(({ id, from }) => (id && from === peer ? [id] : []));
  if (!document.hidden && book.loaded) markRead(peer, ids).catch(() => {});
});

function showThread() {
  const thread = book.threads.get(peer) ?? [];
  const atEnd = first === undefined || scrolledToEnd();
  if (first === undefined || first >= thread.length) first = Math.max(0, thread.length - shownAtOnce);
  part("earlier").hidden = first === 0;
  const unsent = drafts().filter(({ to }) => to === peer);
  update(part("bubbles"), ...thread.slice(first).map(messageBubble), ...unsent.map(draftBubble));
  if (!book.loaded) first = undefined; // the thread is not all here yet
  if (atEnd) scrollToEnd();
  inView.disconnect();
  for (const item of part("bubbles").children) inView.observe(item);
  if (atEnd && !document.hidden && book.loaded) markSeen(peer);
  part("newer").hidden = atEnd || unread(peer) === 0;
}

/**
 * @param {string} name
 * @param {Draft | undefined} draft its newest
 */
function peerRow(name, draft) {
  const last = book.threads.get(name)?.at(-1);
  const body = draft?.text ?? (last ? bodyOf(last) : "");
  const [tone, state] = draft ? describeDraft(draft) : last?.kind === "sent" ? describe(last) : [];
  const fresh = unread(name);
  const link = make(
    "a",
    { href: `#/messages/${name}` },
    make("b", {}, name),
    make("span", { class: "quiet" }, timeOf(last)),
    make("span", { class: "quiet", dir: "auto" }, typeof body === "string" ? body.slice(0, 200) : body),
    fresh > 0 ? make("span", { class: "badge" }, `${fresh} new`) : make("span", { class: `quiet ${tone ?? ""}` }, state ?? ""),
  );
  if (name === peer) link.ariaCurrent = "true";
  return make("li", {}, link);
}

/**
 * Shows the conversations, with the one with that node open, or none for "".
 * @param {string} name
 */
export function showMessages(name) {
  if (name !== peer) {
    typed.set(peer, text.value);
    [peer, first, text.value] = [name, undefined, typed.get(name) ?? ""];
    update(part("bubbles"));
  }
  part("thread").hidden = !peer;
  part("no-thread").hidden = !!peer;
  if (peer) {
    update(part("peer"), peer);
    part("peer-route").setAttribute("href", `#/friends/${peer}`);
    showThread();
  }
  const unsent = new Map(drafts().map((draft) => [draft.to, draft]));
  const names = [...new Set([...book.threads.keys(), ...unsent.keys()])].reverse();
  update(part("peers"), ...names.map((each) => peerRow(each, unsent.get(each))));
  part("gap").hidden = !book.gap;
  part("full").hidden = !book.full;
  const fresh = names.reduce((sum, each) => sum + unread(each), 0);
  update(part("unread"), ...(fresh > 0 ? [String(fresh)] : []));
  document.title = fresh > 0 ? `(${fresh}) Voltmesh` : "Voltmesh";
}

draftEvents.addEventListener("change", () => showMessages(peer));

onSubmit("begin", () => call("PUT", "conversations"));

onSubmit("full", async () => {
  if (confirm(`Mark ${count(book.unread, "unread message")} as read? The oldest are then dropped to make room.`)) await markAllRead();
});

onSubmit("new", () => {
  const input = find("new-name", HTMLInputElement);
  location.hash = `#/messages/${parseName(input.value)}`;
  input.value = "";
});

onSubmit("compose", () => {
  const urgent = find("urgent", HTMLInputElement);
  send(peer, text.value, Number(find("deadline", HTMLSelectElement).value), urgent.checked);
  [text.value, urgent.checked] = ["", false];
  text.focus();
  scrollToEnd();
});

// On a phone, Enter starts a new line, because there is no Shift-Enter.
text.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && !event.shiftKey && !event.isComposing && matchMedia("(hover: hover)").matches) {
    event.preventDefault();
    text.form?.requestSubmit();
  }
});

// What arrives while an older part of the conversation is being read stays new until it is scrolled to.
part("newer").addEventListener("click", scrollToEnd);
scroller.addEventListener("scroll", () => {
  if (!part("newer").hidden && scrolledToEnd()) showMessages(peer);
});

// A phone's keyboard, or a long draft, must not cover the newest message.
let lastHeight = 0;
new ResizeObserver(() => {
  if (scrolledToEnd(lastHeight)) scrollToEnd();
  lastHeight = scroller.clientHeight;
}).observe(scroller);

part("earlier").addEventListener("click", () => {
  const below = scroller.scrollHeight - scroller.scrollTop;
  first = Math.max(0, (first ?? 0) - shownAtOnce);
  showThread();
  scroller.scrollTop = scroller.scrollHeight - below;
});
