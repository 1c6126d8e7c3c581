// What the node has sent that is not settled, and why.

/** @import { Alert, Waiting } from "../types.js" */
import { call, cancel, cancelSeconds } from "./api.js";
import { book, sentMessage } from "./book.js";
import { askCouriers, courierLabel, courierNotes, mayAskCouriers, noteWishes } from "./couriers.js";
import { attempt, button, count, make, part, update } from "./dom.js";
import { describe, obstacle, span } from "./words.js";

const mostPages = 4;
const pageSize = 1024;
const mostRows = 50;

/** @type {Map<string, Waiting>} by id, oldest first */
export let outbox = new Map();

/** Whether that is known to be all of the node's. It can lack people's mail, an alert's unsent names, and further pages. */
export let outboxIsWhole = false;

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
  outboxIsWhole = allListed && pending.some(({ couriers }) => couriers) && (await alertsAreSent());
  outbox = new Map(all.map((message) => [message.id, message]));
  noteWishes(all);
  const others = book.loaded ? pending.filter(({ id }) => !sentMessage(id)).length : 0;
  for (const link of document.querySelectorAll("a.others")) {
    link.toggleAttribute("hidden", others === 0);
    update(link, `Still waiting to go, and in no conversation: ${count(others, "message")}`);
  }
  const listed = all.filter(({ state, couriers }) => state === "pending" || couriers?.length);
  part("waiting").hidden = listed.length === 0 && !part("waiting").querySelector("output")?.value;
  const more = listed.length > mostRows ? [make("li", {}, make("span", {}, `These are the oldest ${mostRows}.`))] : [];
  update(part("outbox"), ...listed.slice(0, mostRows).map(waitingRow), ...more);
}

/** @param {Waiting} message */
function waitingRow(message) {
  const { id, to, age_s, waiting_for } = message;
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
    make("span", { class: "quiet" }, `It has waited for ${span(age_s)}. ${obstacle(to, waiting_for)}`),
    ...courierNotes(message, "span", outbox, outboxIsWhole),
    ...(mayAskCouriers(message) ? [button(courierLabel, id, () => attempt("waiting", () => askCouriers(id, outbox)))] : []),
  );
}
