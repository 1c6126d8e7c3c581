// The node's own state, and looking after it.

/** @import { Status } from "../types.js" */
import { call } from "./api.js";
import { book, isFailure } from "./book.js";
import { attempt, button, count, explain, make, onSubmit, part, update, warn } from "./dom.js";
import { drafts, forget, lastCursor } from "./drafts.js";
import { ageOf, span } from "./words.js";

/** The node may have to go through its whole inbox. */
const freeSeconds = 60;

const mostHeldUp = 20;

/** @param {string} label */
const toNode = (label) => make("a", { href: "#/node" }, label);

/**
 * Goes by this device's clock, since the node may have none.
 * @param {number} seconds
 * @param {boolean} [orEarlier]
 */
function cutOff(seconds, orEarlier) {
  const since = new Date(Date.now() - 1000 * seconds).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  return `Cut off from most of the network since ${since}${orEarlier ? " or earlier" : ""}. Mail to homes near by still flows, and other mail waits.`;
}

/**
 * Returns what to say at the top of the page, and links to what can be done.
 * @param {Status} status
 * @returns {[string, ...Node[]]}
 */
function worry({ warnings, friends, cut_off_s, cut_off_earlier, mail: { closed } }) {
  const awaited = closed?.behind && !closed.cloned ? closed.waiting_for.map(({ name }) => name) : [];
  const texts = warnings.map(({ code, text }) => {
    if (code === "no_link" && friends.length === 0) return "This node has no friends yet. Add one under Friends.";
    if (code === "cut_off") return cutOff(cut_off_s, cut_off_earlier);
    if (code === "catching_up" && closed?.behind && friends.length === 0 && awaited.length === 0)
      return "Mail has stopped until a friend that this node had connects. If none does, add one of those under Friends.";
    if (code !== "catching_up" || awaited.length === 0) return explain(text);
    if (closed?.half_open) return `New mail flows, but older mail is missing until this node hears from ${awaited.join(", ")}.`;
    return `Mail has stopped: this node's disk is new, old or damaged, and it must first hear from ${awaited.join(", ")}.`;
  });
  if (awaited.length > 0) return [texts.join(" "), toNode("See what you can do")];
  return warnings.some(({ code }) => code.startsWith("inbox_")) ? [texts.join(" "), toNode("Make room")] : [texts.join(" ")];
}

/**
 * A half-open node answers about its new mail.
 * @param {Status} status
 */
export const isClosed = ({ mail: { closed } }) => closed !== undefined && !closed.half_open;

/** @param {string} name */
async function giveUp(name) {
  const cost = [
    `Mail that only ${name} holds is lost for good, unless it comes back.`,
    "Messages that were under way, to or from this node, may end as Unknown, and acknowledged ones may come back.",
    `A token, forward or person whose removal only ${name} knows of works again.`,
    `${name} stays a friend, and is refilled if it returns.`,
    `While it is away, messages that failed to reach this node stay Not confirmed for their senders, and the next catch-up waits for it again.`,
    "If it is gone for good, also remove it under Friends.",
  ];
  if (!confirm(`Give up ${name}?\n\n${cost.join("\n\n")}`)) return;
  await call("POST", `friends/${name}/give-up`);
}

/** @param {{ name: string, silent_s: number }} friend */
function awaitedRow({ name, silent_s }) {
  const action = button("Give up", name, () => attempt("awaited", () => giveUp(name)), "plain danger needs-friends");
  action.ariaLabel = `Give up ${name}`;
  return make(
    "li",
    {},
    make("span", {}, silent_s > 0 ? `${name} has been silent for ${span(silent_s)}.` : `The node waits for ${name}.`),
    action,
  );
}

/** @param {{ from: string, waited_s: number, cause: string }} sender */
function heldUpRow({ from, waited_s, cause }) {
  /** @type {Record<string, string>} */
  const causes = {
    unread: "Nothing in reach shows that its earlier mail was read.",
    under_way: "One of its messages may have arrived just before the disk was lost.",
    no_claim: "It cannot say what it sent before, since it has lost history too or runs an earlier release.",
  };
  return make("li", {}, make("span", {}, `Mail from ${from} has waited for ${span(waited_s)}. ${causes[cause] ?? ""}`));
}

/** @param {Status} status */
export function showNode(status) {
  const { name, network, friends, mail } = status;
  update(part("name"), name);
  update(part("summary"), `${friends.filter(({ up }) => up).length} of ${count(friends.length, "friend")} connected`);
  warn("status", ...worry(status));
  const awaited = mail.closed?.behind ? mail.closed.waiting_for : [];
  part("awaited").hidden = awaited.length === 0;
  update(part("silent"), ...awaited.map(awaitedRow));
  part("half-open").hidden = !mail.closed?.half_open;
  update(part("held-up"), ...(mail.held_up ?? []).slice(0, mostHeldUp).map(heldUpRow));
  const keepers = mail.keepers.join(", ");
  const ofMail = {
    "Waiting to go": count(mail.pending, "message") + (mail.pending > 0 ? `, the oldest for ${ageOf(mail.oldest_s, mail.oldest_is)}` : ""),
    "In the inbox": count(mail.unread, "message"),
    Keepers: keepers ? `${keepers} (they hold a sealed copy of the newest mail)` : "None: the newest mail is only on this disk",
  };
  const facts = Object.entries({
    Name: name,
    Network: network,
    Version: status.version,
    "Running for": span(status.uptime_s),
    ...(isClosed(status) ? { Mail: "Not known yet" } : ofMail),
  });
  update(part("facts"), ...facts.flatMap(([term, fact]) => [make("dt", {}, term), make("dd", {}, fact)]));
}

onSubmit("free", async () => {
  if (!book.kept) return "The page has copied nothing from the inbox yet.";
  const cost = [
    "What you have read stays in the conversations, until they need its room. Friends keep copies of only the newest, so a lost disk can take the rest.",
    "Named readers and forwards still get it. A program that reads with no name does not.",
  ];
  if (!confirm(`Empty the inbox?\n\n${cost.join("\n\n")}`)) return;
  await call("POST", "inbox/ack-read", { wait: freeSeconds });
  /** @type {Status} */
  const { mail } = await call("GET", "status");
  if (mail.unread === 0 && !mail.closed) return "The inbox is emptied.";
  if (mail.closed?.half_open) return "Nothing can go until this node has caught up, since it may lack some of its readers.";
  const whom = `${book.unread > 0 ? "you to read the first unread message, or for " : ""}a named reader, a forward or a person at this node`;
  return `What could go is gone. The rest waits for ${whom}: ${count(mail.unread, "message")}.`;
});

onSubmit("erase", async () => {
  const cursor = encodeURIComponent(lastCursor());
  const stays = (/** @type {import("../types.js").Entry} */ { kind, state, reason, unread }) =>
    unread || (kind === "sent" && (!state || reason === "unconfirmed"));
  const staying = new Set([...book.threads].flatMap(([name, thread]) => (thread.some(stays) ? [`typed ${name}`] : [])));
  const failures = [...book.threads.values()].flat().filter(isFailure);
  const names = new Set([...failures.map((each) => each.with), ...drafts().flatMap(({ stopped, to }) => (stopped ? [to] : []))]);
  const failed = names.size > 0 ? `\n\nMessages to these names have failed, and are erased too: ${[...names].join(", ")}.` : "";
  if (
    !confirm(
      `Erase all conversations, for every device? Unread and waiting messages stay, and so do those that may yet arrive. This cannot be undone.${failed}`,
    )
  )
    return;
  await call("DELETE", `conversations?keep_unread=true&seen=${cursor}`);
  for (const { key, stopped } of drafts()) if (stopped) forget(key);
  for (const name of Object.keys(localStorage)) if (name.startsWith("typed ") && !staying.has(name)) localStorage.removeItem(name);
  return "The conversations are erased, but for any unread messages, and any that were waiting or may yet arrive.";
});
