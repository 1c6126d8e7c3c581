// What waits for a node that keeps no conversations yet.

/** @import { Status } from "../types.js" */
import { call } from "./api.js";
import { count, make, part, update } from "./dom.js";

const mostNames = 5;

/** How far the inbox has been searched, how much it then held, and who has urgent mail in it. */
let search = { cursor: "", unread: 0, senders: new Set() };

/** @param {Status} status */
export async function refreshWelcome({ mail: { closed, unread } }) {
  if (closed || unread < search.unread) search = { cursor: "", unread, senders: new Set() };
  if (unread > 0) {
    /** @type {{ messages: { from: string, urgent: boolean }[], cursor: string }} */
    const { messages, cursor } = await call("GET", `inbox?after=${encodeURIComponent(search.cursor)}`);
    for (const { from, urgent } of messages) if (urgent) search.senders.add(from);
    Object.assign(search, { cursor, unread });
  }
  const names = [...search.senders].slice(0, mostNames).join(", ") + (search.senders.size > mostNames ? " and others" : "");
  const all = closed ? "The node does not know its mail yet." : `The inbox holds ${count(unread, "message")}.`;
  update(part("in-inbox"), make("b", { class: "bad" }, names && `Urgent mail waits, from ${names}. `), all);
  part("in-inbox").hidden = !closed && unread === 0;
}
