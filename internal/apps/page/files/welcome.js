// What waits for a node that keeps no conversations yet.

/** @import { Status } from "../types.js" */
import { call } from "./api.js";
import { book } from "./book.js";
import { count, make, part, update } from "./dom.js";

const mostNames = 5;

/** How far the inbox has been searched, how much it then held, and who has urgent mail in it. */
let search = { cursor: "", unread: 0, senders: new Map() };

/** @param {Status} status */
export async function refreshWelcome({ mail: { closed, unread } }) {
  if (closed || unread < search.unread) search = { cursor: "", unread, senders: new Map() };
  if (unread > 0) {
    /** @type {{ messages: { id: string, from: string, urgent: boolean }[], cursor: string }} */
    const { messages, cursor } = await call("GET", `inbox?after=${encodeURIComponent(search.cursor)}`);
    for (const each of messages) if (each.urgent) search.senders.set(each.from, { ...each, kind: "received", with: each.from });
    Object.assign(search, { cursor, unread });
  }
  book.urgentUnkept = [...search.senders.values()];
  const names = [...search.senders.keys()].slice(0, mostNames).join(", ") + (search.senders.size > mostNames ? " and others" : "");
  const all = closed ? "The node does not know its mail yet." : `The inbox holds ${count(unread, "message")}.`;
  update(part("in-inbox"), make("b", { class: "bad" }, names && `Urgent mail waits, from ${names}. `), all);
  part("in-inbox").hidden = !closed && unread === 0;
}
