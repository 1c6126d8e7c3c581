// The node's own state, and looking after it.

/** @import { Status } from "../types.js" */
import { call } from "./api.js";
import { book } from "./book.js";
import { attempt, count, explain, make, onSubmit, part, update, warn } from "./dom.js";
import { drafts } from "./drafts.js";

/** @param {number} seconds */
function span(seconds) {
  if (seconds >= 2 * 86400) return count(Math.floor(seconds / 86400), "day");
  if (seconds >= 2 * 3600) return count(Math.floor(seconds / 3600), "hour");
  return seconds >= 60 ? count(Math.floor(seconds / 60), "minute") : "under a minute";
}

/** @type {Record<string, string>} what the page offers for a warning */
const remedies = {
  inbox_full: "Empty it under This node.",
  inbox_nearly_full: "Empty it under This node.",
};

/** @param {Status} status */
function worry({ warnings, friends }) {
  if (warnings.length > 0) return warnings.map(({ code, text }) => `${explain(text)} ${remedies[code] ?? ""}`).join(" ");
  if (friends.length === 0) return "This node has no friends yet. Add one under Friends.";
  return friends.some(({ up }) => up) ? "" : "No friend is connected. Messages wait here until one is.";
}

/** @param {string} name */
async function giveUp(name) {
  const cost = [
    `Mail that only ${name} holds is lost for good.`,
    "Messages that were under way, to or from this node, may end as Unknown, and acknowledged ones may come back.",
    `${name} stays a friend, and is refilled if it returns.`,
    `While it is away, messages that failed to reach this node stay Not confirmed for their senders, and the next catch-up waits for it again.`,
    `If it is gone for good, also run: voltmesh friend remove ${name}`,
  ];
  if (!confirm(`Give up ${name}?\n\n${cost.join("\n\n")}`)) return;
  await call("POST", `friends/${name}/give-up`);
}

/** @param {{ name: string, silent_s: number }} friend */
function awaitedRow({ name, silent_s }) {
  const button = make("button", { type: "button", class: "plain danger" }, `Give up ${name}`);
  button.addEventListener("click", () => attempt("awaited", () => giveUp(name)));
  return make("li", {}, make("span", {}, `${name} has been silent for ${span(silent_s)}.`), button);
}

/** @param {Status} status */
export function showNode(status) {
  const { name, network, friends, mail } = status;
  update(part("name"), name);
  update(part("summary"), `${friends.filter(({ up }) => up).length} of ${count(friends.length, "friend")} connected`);
  warn("status", worry(status));
  const awaited = mail.closed?.behind ? mail.closed.waiting_for : [];
  part("awaited").hidden = awaited.length === 0;
  update(part("silent"), ...awaited.map(awaitedRow));
  const keepers = mail.keepers.join(", ");
  const ofMail = {
    "Waiting to go": count(mail.pending, "message"),
    "In the inbox": count(mail.unread, "message"),
    Keepers: keepers ? `${keepers} (they hold a sealed copy of the newest mail)` : "None: the newest mail is only on this disk",
  };
  const facts = Object.entries({
    Name: name,
    Network: network,
    "Running for": span(status.uptime_s),
    ...(mail.closed ? { Mail: "Not known yet" } : ofMail),
  });
  update(part("facts"), ...facts.flatMap(([term, fact]) => [make("dt", {}, term), make("dd", {}, fact)]));
}

onSubmit("free", async () => {
  if (!book.inboxCursor) return "The page has copied nothing from the inbox yet.";
  if (!confirm("Empty the inbox? A program that reads it will not get the messages that it has not read yet.")) return;
  await call("POST", "inbox/ack", { body: JSON.stringify({ cursor: book.inboxCursor }) });
  return book.full ? "The inbox is emptied of what the page has copied. The rest waits until you have read that." : "The inbox is emptied.";
});

onSubmit("erase", async () => {
  const unread = book.unread > 0 ? ` Nobody has read ${count(book.unread, "message")} of them here.` : "";
  if (!confirm(`Erase all conversations, for every device?${unread} This cannot be undone.`)) return;
  await call("DELETE", "conversations");
  return "The conversations are erased.";
});

onSubmit("lock", () => {
  if (drafts().length > 0 && !confirm("Sign out, and drop the messages that are not sent yet?")) return;
  localStorage.clear();
  location.reload();
});
