// What the node has sent that is not settled, and why.

/** @import { Alert, Entry, Waiting } from "../types.js" */
import { call, cancel, cancelSeconds, changes } from "./api.js";
import { book, nodesInTouch, sentMessage } from "./book.js";
import { askCouriers, courierLabel, courierNotes, mayAskCouriers, noteWishes } from "./couriers.js";
import { attempt, button, count, make, part, update } from "./dom.js";
import { draftEvents, drafts } from "./drafts.js";
import { ageOf, describe, obstacle, obstacleOf } from "./words.js";

const mostPages = 4;
const pageSize = 1024;
const mostRows = 50;

/** @type {Map<string, Waiting>} by id, oldest first */
export let outbox = new Map();

/** How many changes had ended when that was fetched, if it was then all of the node's. */
let wholeAfter = -1;

/**
 * Reports whether the outbox is known to be all of the node's, as it is now. It can lack people's mail, an alert's unsent
 * names, further pages, and whatever any device has sent or cancelled since.
 */
export const outboxIsWhole = () =>
  wholeAfter === changes.begun &&
  drafts().every(({ stopped }) => stopped) &&
  [...book.threads.values()].every((thread) => thread.every(isAsListed));

/** @param {Entry} message */
function isAsListed({ kind, id, state, reason, cancelled }) {
  if (kind !== "sent" || (state && reason !== "unconfirmed")) return true;
  return outbox.get(id)?.state === (state || cancelled ? "failed" : "pending");
}

/** A token need not have the right to know. */
const alertsAreSent = () =>
  call("GET", "alerts").then(
    (/** @type {{ alerts: Alert[] }} */ { alerts }) => alerts.every(({ unsent }) => unsent === 0),
    () => false,
  );

/**
 * @param {{ pending: number, unconfirmed: number }} counts
 * @param {boolean} ofNode whether those are of all the node's mail
 */
export async function refreshOutbox(counts, ofNode) {
  const { ended } = changes;
  const unsettled = counts.pending + counts.unconfirmed;
  /** @type {Waiting[]} */
  const all = [];
  for (let cursor = "", pages = 0; unsettled > 0 && pages < mostPages && all.length === pages * pageSize; pages++) {
    /** @type {{ messages: Waiting[], cursor: string }} */
    const page = await call("GET", `outbox?after=${encodeURIComponent(cursor)}`);
    all.push(...page.messages);
    cursor = page.cursor;
  }
  const pending = all.filter(({ state }) => state === "pending");
  const allListed = ofNode && all.length < mostPages * pageSize && pending.length >= counts.pending && all.length >= unsettled;
  wholeAfter = allListed && pending.some(({ couriers }) => couriers) && (await alertsAreSent()) ? ended : -1;
  const unfound = all.filter(({ waiting_for, barred }) => waiting_for === "name" && !barred);
  const known = unfound.length > 0 ? nodesInTouch() : undefined;
  // A name that has had mail is not mistyped, though a node that has restarted must find it again.
  for (const message of unfound) if (known?.has(message.to)) message.waiting_for = "answer";
  outbox = new Map(all.map((message) => [message.id, message]));
  noteWishes(all);
  const others = book.loaded ? pending.filter(({ id }) => !sentMessage(id)).length : 0;
  for (const link of document.querySelectorAll("a.others")) {
    link.toggleAttribute("hidden", others === 0);
    update(link, `Still waiting to go, and in no conversation: ${count(others, "message")}`);
  }
  showOutbox();
}

export function showOutbox() {
  const listed = [...outbox.values()].filter(({ state, couriers }) => state === "pending" || couriers?.length);
  part("waiting").hidden = listed.length === 0 && !part("waiting").querySelector("output")?.value;
  const more = listed.length > mostRows ? [make("li", {}, make("span", {}, `These are the oldest ${mostRows}.`))] : [];
  const whole = outboxIsWhole();
  update(part("outbox"), ...listed.slice(0, mostRows).map((each) => waitingRow(each, whole)), ...more);
}

for (const events of [changes, draftEvents]) events.addEventListener("change", showOutbox);

/**
 * @param {Waiting} message
 * @param {boolean} whole as for courierNotes
 */
function waitingRow(message, whole) {
  const { id, to, age_s, age_is } = message;
  const stop = async () => {
    if (!confirm(`Cancel this message to ${to}?`)) return;
    const outcome = await cancel(id, cancelSeconds);
    const [, word, meaning] = describe({ ...outcome, with: to, cancelled: true }, outcome);
    return `${word}. ${meaning.replace(": you will see here once that is known", "")}`;
  };
  return make(
    "li",
    {},
    make("b", {}, `To ${to}`),
    message.state === "pending" ? button("Cancel", id, () => attempt("waiting", stop)) : make("span", {}, "Not confirmed"),
    make("span", { class: "quiet" }, `It has waited for ${ageOf(age_s, age_is)}. ${obstacle(to, obstacleOf(message))}`),
    ...courierNotes(message, "span", outbox, whole),
    ...(mayAskCouriers(message) ? [button(courierLabel, id, () => attempt("waiting", () => askCouriers(id, outbox)))] : []),
  );
}
