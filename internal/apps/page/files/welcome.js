// What waits for a node that keeps no conversations yet.

/** @import { Status } from "../types.js" */
import { call } from "./api.js";
import { book, mutedBy } from "./book.js";
import { count, make, part, update } from "./dom.js";

const mostNames = 5;

/** How far the inbox has been searched, how much it then held, and who has urgent mail in it. */
let search = { cursor: "", unread: 0, senders: new Map() };

/** @param {Status} status */
export async function refreshWelcome({ mail: { closed, unread } }) {
  if (closed || unread < search.unread) search = { cursor: "", unread, senders: new Map() };
  if (unread > 0) {
    /** @type {{ messages: { id: string, from: string, from_person?: string, urgent: boolean }[], cursor: string }} */
    const { messages, cursor } = await call("GET", `inbox?after=${encodeURIComponent(search.cursor)}`);
    for (const each of messages.filter(({ urgent }) => urgent)) {
      const sender = each.from_person ? `${each.from_person}@${each.from}` : each.from;
      search.senders.set(sender, { ...each, kind: "received", with: sender });
    }
    Object.assign(search, { cursor, unread });
  }
  book.urgentUnkept = [...search.senders.values()];
  const heeded = [...search.senders.keys()].filter((name) => !mutedBy(name));
  const names = heeded.slice(0, mostNames).join(", ") + (heeded.length > mostNames ? " and others" : "");
  const all = closed ? "The node does not know its mail yet." : `The inbox holds ${count(unread, "message")}.`;
  update(part("in-inbox"), make("b", { class: "bad" }, names && `Urgent mail waits, from ${names}. `), all);
  part("in-inbox").hidden = !closed && unread === 0;
}
