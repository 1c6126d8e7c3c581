// The node's own state, and looking after it.

/** @import { Status } from "../types.js" */
import { call } from "./api.js";
import { book } from "./book.js";
import { count, make, onSubmit, part, update, warn } from "./dom.js";
import { drafts } from "./drafts.js";

/** @param {number} seconds */
function span(seconds) {
  if (seconds >= 2 * 86400) return count(Math.floor(seconds / 86400), "day");
  if (seconds >= 2 * 3600) return count(Math.floor(seconds / 3600), "hour");
  return seconds >= 60 ? count(Math.floor(seconds / 60), "minute") : "under a minute";
}

/** @param {Status} status */
function worry({ store, mail, friends }) {
  if (store.error) return `The node cannot write to its disk, so it takes no new messages: ${store.error}`;
  if (!mail.caught_up) return "The node has just started, and is catching up from its friends.";
  if (mail.inbox_used >= 1) return "The inbox is full, so no new messages arrive. Empty it under This node.";
  if (mail.inbox_used >= 0.8) return "The inbox is nearly full. Empty it under This node, or new messages will stop arriving.";
  if (friends.length === 0) return "This node has no friends yet. Add one under Friends.";
  return friends.some(({ up }) => up) ? "" : "No friend is connected. Messages wait here until one is.";
}

/** @param {Status} status */
export function showNode(status) {
  const { name, network, friends, mail } = status;
  update(part("name"), name);
  update(part("summary"), `${friends.filter(({ up }) => up).length} of ${count(friends.length, "friend")} connected`);
  warn("status", worry(status));
  const facts = Object.entries({
    Name: name,
    Network: network,
    "Running for": span(status.uptime_s),
    "Waiting to go": count(mail.pending, "message"),
    "In the inbox": count(mail.unread, "message"),
    Keepers:
      mail.keepers.length > 0 ? `${mail.keepers.join(", ")} (they hold a sealed copy of the mail)` : "None: the mail is only on this disk",
  });
  update(part("facts"), ...facts.flatMap(([term, fact]) => [make("dt", {}, term), make("dd", {}, fact)]));
}

onSubmit("free", async () => {
  if (!book.inboxCursor) return "The page has copied nothing from the inbox yet.";
  if (!confirm("Empty the inbox? A program that reads it will not get the messages that it has not read yet.")) return;
  await call("POST", "inbox/ack", { body: JSON.stringify({ cursor: book.inboxCursor }) });
  return "The inbox is emptied.";
});

onSubmit("erase", async () => {
  if (!confirm("Erase all conversations, for every device? This cannot be undone.")) return;
  await call("DELETE", "conversations");
  return "The conversations are erased.";
});

onSubmit("lock", () => {
  if (drafts().length > 0 && !confirm("Sign out, and drop the messages that are not sent yet?")) return;
  localStorage.clear();
  location.reload();
});
