// Sending one message to a list of names, and who has it. The node does the sending, so the page can be closed.

/** @import { Alert, Recipient } from "../types.js" */
import { call, callToStop } from "./api.js";
import { allUnread } from "./book.js";
import { button, count, explain, find, make, onSubmit, part, update } from "./dom.js";
import { keyStamp, newKey, unstamped } from "./drafts.js";
import { outbox } from "./outbox.js";
import { askAgain, countsOf, isOpen, namesByAnswer, needsHelp, parseChoices, ringForHelp, saveTable, tallyOf } from "./tally.js";
import { bodyOf, describe, previewOf, textOf, timeOf } from "./words.js";

const list = find("alert-list", HTMLTextAreaElement);
const text = find("alert-text", HTMLTextAreaElement);
const urgent = find("alert-urgent", HTMLInputElement);
const deadline = find("alert-deadline", HTMLSelectElement);
const ask = find("alert-ask", HTMLInputElement);
const file = find("alert-file", HTMLInputElement);

const draft = { list: "", text: "", ask: "", urgent: true, deadline: "86400", ...JSON.parse(localStorage.getItem("alert") ?? "{}") };
[list.value, text.value, urgent.checked, deadline.value] = [draft.list, draft.text, draft.urgent, draft.deadline];
ask.value = draft.ask;

/** @type {Alert[]} as the node last gave them */
let listed = [];
const fullList = 16;

/**
 * Returns a new idempotency key, unless this text was last tried with no answer and could still be under way. So a second
 * press repeats nothing, also after a reload or in another tab. Once that try was stopped, or another text has followed it, the
 * text is news again. It also returns the alerts that earlier tries have started.
 * @param {string} said
 * @param {number} seconds until the deadline
 * @param {string} stamp
 * @returns {Promise<{ key: string, tries: Alert[] }>}
 */
async function keyFor(said, seconds, stamp) {
  /** @type {(key: string, earlier: Alert[]) => { key: string, tries: Alert[] }} */
  const begin = (key, earlier) => {
    const until = Date.now() + 1000 * seconds;
    localStorage.setItem("unanswered alert", JSON.stringify({ key, text: said, until, earlier: earlier.map(({ id }) => id) }));
    return { key, tries: [] };
  };
  const last = JSON.parse(localStorage.getItem("unanswered alert") ?? "{}");
  if (last.text !== said || Date.now() >= last.until) return begin(newKey() + stamp, listed);
  /** @type {{ alerts: Alert[] }} */
  const { alerts } = await call("GET", "alerts");
  const since = alerts.filter(({ id }) => !last.earlier?.includes(id));
  const first = since.findIndex((alert) => textOf(alert) === said);
  // The node lists a try only once it is confirmed, and none after it till then. It forgets one only behind a full list.
  const tries = first < 0 && since.length < fullList ? [] : since.slice(Math.max(0, first));
  if (tries.every((alert) => textOf(alert) === said && !alert.cancelled)) return { key: last.key, tries };
  return begin(`${unstamped(last.key)}-1${stamp}`, alerts); // not a random one, or a double tap would get two
}

function keepForm() {
  Object.assign(draft, { list: list.value, text: text.value, ask: ask.value, urgent: urgent.checked, deadline: deadline.value });
  localStorage.setItem("alert", JSON.stringify(draft));
}

/** The alert whose names are shown. */
let opened = "";
/** The names of a list up to this long are fetched unasked while some wait, to flag any that may be mistyped. */
const shortList = 1000;
const mostFlagged = 20;

/** @type {Map<string, string>} by an alert's id, why the latest try to stop it failed */
const failedStops = new Map();

/** @type {Map<string, string>} likewise for its other buttons */
const failedActions = new Map();

/** @type {Alert[]} as last drawn */
let shown = [];

/** @param {Alert} alert */
const sizeOf = ({ unsent, pending, delivered, failed }) => unsent + pending + delivered + failed;

/** @param {Alert} alert */
const repeatsOf = ({ id }) => listed.filter((each) => each.roll_call === id && each.id !== id);

/**
 * A roll call lasts as long as the latest asking of it.
 * @param {Alert} alert
 */
const lastDeadline = (alert) =>
  repeatsOf(alert).reduce((last, { until }) => (Date.parse(until) > Date.parse(last) ? until : last), alert.until);

/** A repeat is shown on the card of its roll call. */
const withCards = () => listed.filter(({ id, roll_call }) => roll_call === id || !listed.some((first) => first.id === roll_call));

/** @param {Alert} alert */
const stillGoing = (alert) => [alert, ...repeatsOf(alert)].filter(({ unsent, pending, cancelled }) => unsent + pending > 0 && !cancelled);

/** @type {Set<string>} the buttons whose action is under way */
const busy = new Set();

export async function refreshAlerts() {
  const unread = allUnread();
  /** @type {{ alerts: Alert[] }} */
  const { alerts } = await call("GET", "alerts");
  listed = alerts;
  const wanted = (/** @type {Alert} */ alert) =>
    alert.id === opened || alert.ask || (alert.pending + alert.failed > 0 && sizeOf(alert) <= shortList);
  /** @type {Alert[]} */
  const fetched = await Promise.all(withCards().map((alert) => (wanted(alert) ? call("GET", `alerts/${alert.id}`) : alert)));
  const whole = fetched.map((alert) => ({ ...alert, until: lastDeadline(alert) }));
  showAlerts(whole);
  ringForHelp(whole, unread);
}

/** @param {Alert[]} alerts */
function showAlerts(alerts) {
  shown = alerts;
  update(part("sent-alerts"), ...alerts.map(alertCard).reverse());
  const open = alerts.filter((alert) => isOpen(alert) && (!alert.cancelled || stillGoing(alert).length > 0 || needsHelp(alert)));
  update(part("roll-calls"), ...open.map(rollCallRow).reverse());
  part("roll-calls").hidden = open.length === 0;
}

/**
 * Sums up a tally above the forms, since its card may lie far below.
 * @param {Alert} alert
 */
function rollCallRow(alert) {
  const { id } = alert;
  const go = button("See who", id, () => {
    opened = id;
    showAlerts(shown);
    document.getElementById(id)?.scrollIntoView();
  });
  return make("li", {}, make("span", { dir: "auto" }, previewOf(alert, 80)), go, make("span", { class: "quiet" }, ...countsOf(alert)));
}

/**
 * @param {string} label
 * @param {Alert} alert
 * @param {() => unknown} action
 */
function act(label, { id }, action) {
  return button(label, id, async () => {
    if (busy.has(label + id)) return;
    busy.add(label + id);
    failedActions.delete(id);
    try {
      await action();
    } catch (error) {
      failedActions.set(id, `When you pressed “${label}”: ${explain(error)}`);
      showAlerts(shown);
    }
    await refreshAlerts().catch(() => {}); // the top of the page says why
    busy.delete(label + id);
  });
}

/**
 * @param {Recipient} recipient
 * @param {boolean} cancelled
 * @returns {[string, string, string]}
 */
function stateOf({ to, state, reason }, cancelled) {
  return state === "unsent" ? ["wait", "Not sent yet", ""] : describe({ state, reason, with: to, cancelled });
}

/** @param {Alert} alert */
function namesByState({ recipients = [], cancelled }) {
  /** @type {Map<string, { tone: string, names: string[] }>} */
  const groups = new Map();
  for (const recipient of recipients) {
    const [tone, word] = stateOf(recipient, cancelled);
    if (!groups.has(word)) groups.set(word, { tone, names: [] });
    groups.get(word)?.names.push(recipient.to);
  }
  return [...groups]
    .sort(([, a], [, b]) => Number(a.tone === "good") - Number(b.tone === "good"))
    .map(([word, { tone, names }]) => make("p", {}, make("b", { class: tone }, `${word} (${names.length}): `), names.join(", ")));
}

/**
 * Counts the failed names under the words that their list has.
 * @param {Alert} alert
 */
function failuresByWord({ recipients, failed, cancelled }) {
  if (!recipients) return { [`${cancelled ? "cancelled" : "not delivered"} or not confirmed`]: failed };
  /** @type {Record<string, number>} */
  const counts = {};
  for (const recipient of recipients.filter(({ state }) => state === "failed")) {
    const word = stateOf(recipient, cancelled)[1].toLowerCase();
    counts[word] = (counts[word] ?? 0) + 1;
  }
  return counts;
}

/** @param {Alert} alert */
function notFound({ recipients = [] }) {
  const kinds = [
    ["name", "Not found", "Such a node is off or cut off, or its name is mistyped."],
    ["revoked", "Revoked", "Nothing goes to such a name until the network's authority gives it to new keys."],
    ["conflict", "Held by two nodes", "Nothing goes to such a name until the network's authority gives it to new keys."],
  ];
  return kinds.flatMap(([kind, title, why = ""]) => {
    const names = recipients.filter(({ id = "", barred }) => (barred ?? outbox.get(id)?.waiting_for) === kind).map(({ to }) => to);
    const some = names.slice(0, mostFlagged).join(", ") + (names.length > mostFlagged ? ` and ${names.length - mostFlagged} more` : "");
    return some ? [make("p", {}, make("b", { class: "wait" }, `${title}: ${some}. `), why)] : [];
  });
}

/** @param {string} id */
async function prepareAgain(id) {
  /** @type {Alert} */
  const alert = await call("GET", `alerts/${id}`);
  const missed = (alert.recipients ?? []).filter(({ state }) => state === "failed").map(({ to }) => to);
  [list.value, text.value, urgent.checked] = [missed.join("\n"), textOf(alert), alert.urgent];
  ask.value = "";
  localStorage.removeItem("unanswered alert");
  keepForm();
  list.focus();
}

/** @param {Alert} alert */
function stop(alert) {
  if (!confirm("Stop this alert? Those who have it keep it.")) return;
  failedStops.delete(alert.id);
  return callToStop(`alerts/${alert.id}/cancel`).catch((error) => {
    failedStops.set(alert.id, explain(error));
    showAlerts(shown);
  });
}

/** @param {Alert} alert */
function alertCard(alert) {
  const { id, unsent, pending, delivered, failed } = alert;
  const total = sizeOf(alert);
  const stoppable = stillGoing(alert).length > 0;
  const failure = stoppable && failedStops.has(id) ? `${failedStops.get(id)} Try again.` : failedActions.get(id);
  const rest = Object.entries({ "on the way": pending, "not sent yet": unsent, ...failuresByWord(alert) }).filter(([, n]) => n > 0);
  const tone = failed > 0 ? "bad" : delivered < total ? "wait" : "good";
  const refusal = alert.recipients?.find((each) => each.state === "unsent" && each.refusal)?.refusal;
  const actions = [act(id === opened ? "Hide names" : "Show names", alert, () => (opened = id === opened ? "" : id))];
  if (stoppable) actions.push(act("Stop", alert, () => stop(alert)));
  if (alert.ask)
    actions.push(
      act("Save as CSV", alert, () => saveTable(id)),
      act("Ask the rest again", alert, () => askAgain(id)),
    );
  else if (failed > 0) actions.push(act("Write again to the failed", alert, () => prepareAgain(id)));
  return make(
    "li",
    { class: "card", id },
    make(
      "p",
      { class: "quiet" },
      [timeOf(alert.at), alert.urgent && "Urgent", alert.cancelled && !stoppable && "Stopped"].filter(Boolean).join(" · "),
    ),
    make("p", { dir: "auto" }, bodyOf(alert, 500)),
    make("progress", { value: String(delivered / total), "aria-hidden": "true" }),
    make(
      "p",
      {},
      make("b", { class: tone }, `Delivered to ${delivered.toLocaleString()} of ${total.toLocaleString()}`),
      rest.map(([word, n]) => ` · ${n.toLocaleString()} ${word}`).join(""),
    ),
    ...repeatsOf(alert).map((again) =>
      make("p", { class: "quiet" }, `Asked again, ${timeOf(again.at)}. Delivered to ${again.delivered} of ${sizeOf(again)}.`),
    ),
    ...tallyOf(alert),
    ...notFound(alert),
    ...(failure ? [make("p", { class: "bad", role: "alert" }, failure)] : []),
    make("div", { class: "actions" }, ...actions),
    ...(refusal ? [make("p", { class: "quiet" }, `The rest follow by themselves (${refusal}).`)] : []),
    ...(id === opened ? (alert.ask ? namesByAnswer : namesByState)(alert) : []),
  );
}

part("alert").addEventListener("input", keepForm);
// Enter would send the alert to everyone, though it may only be meant to begin the next choice.
ask.addEventListener("keydown", (event) => event.key === "Enter" && !event.isComposing && event.preventDefault());

// Unlike File.text, a FileReader heeds the byte-order mark of UTF-16.
file.addEventListener("change", () => {
  const reader = new FileReader();
  reader.addEventListener("load", () => {
    [list.value, file.value] = [String(reader.result), ""];
    keepForm();
  });
  if (file.files?.[0]) reader.readAsText(file.files[0]);
});

onSubmit("alert", async () => {
  keepForm();
  const form = { ...draft };
  if (!form.text.trim()) throw new Error("the alert has no text");
  const body = btoa(Array.from(new TextEncoder().encode(form.text), (byte) => String.fromCharCode(byte)).join(""));
  const choices = parseChoices(form.ask);
  if (choices.length === 1 && !confirm(`With “${choices[0]}” as the only choice, nobody has a button to ask for help. Send it so?`)) return;
  const question = form.ask.trim() && `&ask=${encodeURIComponent(choices.join())}`;
  const { key, tries } = await keyFor(form.text, Number(form.deadline), await keyStamp());
  /** @type {Alert} */
  const alert = await call("POST", `alerts?deadline=${form.deadline}s&urgent=${form.urgent}${question}`, {
    body: JSON.stringify({ list: form.list, body }),
    headers: { "Idempotency-Key": key },
  });
  localStorage.removeItem("unanswered alert");
  [text.value, ask.value] = ["", ""];
  keepForm();
  await refreshAlerts();
  const names = count(sizeOf(alert), "name");
  if (tries.some(({ id }) => id === alert.id))
    return `The node had already taken this alert to ${names} at ${timeOf(alert.at)}, and sends nothing new.`;
  const [first] = tries;
  const but = first ? ` Those who were on the same alert of ${timeOf(first.at)} get nothing new, unless you send it once more.` : "";
  return `The node sends it to ${names}, also if this page is closed.${but}`;
});
