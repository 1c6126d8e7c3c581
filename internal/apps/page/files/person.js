// The page of one person, who sees her own mail and little of the node.

/** @import { Me } from "../types.js" */
import { call } from "./api.js";
import { book } from "./book.js";
import { count, make, part, update, warn } from "./dom.js";
import { refreshOutbox } from "./outbox.js";

let nodeFreesLater = false;

export async function refreshPerson() {
  /** @type {Required<Me>} */
  const { node, network, linked, person, partial } = await call("GET", "me");
  const address = `${person.name}@${node}`;
  update(part("name"), address);
  update(part("summary"), linked ? "The node is connected" : "The node is cut off, so messages wait");
  const older = partial ? "The node has lost its disk. Your older messages come back once it has heard from its friends." : "";
  warn("status", person.inbox_used < 1 ? older : "Your inbox is full, so new messages wait. Read the oldest ones to make room.");
  const facts = Object.entries({ "Your address": address, Network: network, "Waiting to go": count(person.pending, "message") });
  update(part("facts"), ...facts.flatMap(([term, fact]) => [make("dt", {}, term), make("dd", {}, fact)]));
  nodeFreesLater &&= book.kept;
  if (!book.kept) await call("PUT", "conversations");
  if (!nodeFreesLater) nodeFreesLater = await call("POST", "inbox/ack-read?later=true").then(Boolean, () => false);
  // Until then, what she has read keeps its copies at the node's friends.
  if (person.inbox_used > 0.5) await call("POST", "inbox/ack-read");
  await refreshOutbox(person, false);
}
