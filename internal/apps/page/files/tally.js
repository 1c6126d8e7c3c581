// The answers to an alert that asks a question. The node lists those who need help first.

/** @import { Alert, Entry, Recipient } from "../types.js" */
import { alarm, noteCalls } from "./alarm.js";
import { call } from "./api.js";
import { book, mutedBy } from "./book.js";
import { caseless, choiceIn } from "./choices.js";
import { count, make, saveAs } from "./dom.js";
import { textOf } from "./words.js";

const namesAtOnce = 20;

const doubtWord = "May need help";

/**
 * Reports whether a name has written something that its answer would hide.
 * @type {(ask: string[], recipient: Recipient) => boolean}
 */
const inDoubt = (ask, { answer, wrote_since = false }) => wrote_since && (!answer || answer === ask[0]);

/** @type {(recipient: Recipient) => string} */
const nameOf = ({ to, answer, wrote_since }) =>
  !wrote_since ? to : answer ? `${to} has written since “${answer}”` : `${to} wrote without choosing`;

/**
 * @param {Alert} alert
 * @returns {{ word: string, tone: string, names: string[] }[]}
 */
function groupsOf({ ask = [], recipients = [] }) {
  const doubtful = recipients.filter((each) => inDoubt(ask, each)).map(nameOf);
  const rest = recipients.filter((each) => !inDoubt(ask, each));
  const names = (/** @type {(each: Recipient) => boolean} */ test) => rest.filter(test).map(nameOf);
  const answered = ask.map((word, i) => ({ word, tone: i === 0 ? "good" : "bad", names: names(({ answer }) => answer === word) }));
  return [
    ...answered.slice(1),
    ...(doubtful.length > 0 ? [{ word: doubtWord, tone: "bad", names: doubtful }] : []),
    ...answered.slice(0, 1),
    { word: "Not answered", tone: "wait", names: names(({ answer, reached }) => !answer && Boolean(reached)) },
    { word: "Not reached", tone: "wait", names: names(({ answer, reached }) => !answer && !reached) },
  ];
}

/**
 * Reports whether an alert is a roll call that still matters. Help is needed for longer than the question is sent.
 * @param {Alert} alert
 */
export const isOpen = ({ ask, until }) => ask !== undefined && Date.now() < Date.parse(until) + 86400_000;

/** @param {Alert} alert */
export const needsHelp = (alert) => groupsOf(alert).some(({ tone, names }) => tone === "bad" && names.length > 0);

/** @param {Alert} alert */
export const countsOf = (alert) =>
  groupsOf(alert).flatMap(({ word, tone, names }, i) => [
    i > 0 ? " · " : "",
    make("b", { class: names.length > 0 ? tone : "" }, make("bdi", {}, word), ` ${names.length.toLocaleString()}`),
  ]);

/**
 * Counts each group, and names the first who need help.
 * @param {Alert} alert
 */
export function tallyOf(alert) {
  if (!alert.answers) return [];
  const groups = groupsOf(alert).map(({ word, tone, names }) => {
    const first = tone === "bad" ? names.slice(0, namesAtOnce).join(", ") + (names.length > namesAtOnce ? ", …" : "") : "";
    return make(
      "p",
      { class: "tally" },
      make("b", { class: tone }, make("bdi", {}, word), `: ${names.length.toLocaleString()}`),
      first && ` (${first})`,
    );
  });
  if (!alert.lost) return groups;
  const warning = `This count is incomplete: ${count(alert.lost, "name")} went missing with a disk.`;
  return [make("p", { class: "tally" }, make("b", { class: "bad" }, warning)), ...groups];
}

/** @param {Alert} alert */
export const namesByAnswer = (alert) =>
  groupsOf(alert)
    .filter(({ names }) => names.length > 0)
    .map(({ word, tone, names }) => make("p", {}, make("b", { class: tone }, make("bdi", {}, word), ": "), names.join(", ")));

/** @type {Set<string>} the calls for help that have rung, and still stand */
let rung = new Set();
/** @type {Set<string>} those that the tally has shown */
let shown = new Set();

/**
 * A home's own first choice would stand in the red bar in place of its guest's call.
 * @type {(alert: Alert, message: Entry) => boolean}
 */
const saysSafe = (alert, message) =>
  !message.with.includes("@") && Boolean(message.reply_to) && choiceIn(alert, textOf(message)) === alert.ask?.[0];

/**
 * No answer of a home takes back what a guest there has written since the question. A message's times are rounded down.
 * @type {(alert: Alert, message: Entry) => boolean}
 */
const isGuestsWord = (alert, { with: writer, at = "", delay_s = 0 }) =>
  writer.includes("@") && Date.parse(at) + (delay_s + 2) * 1000 > Date.parse(alert.at);

/**
 * Treats what those who need help have written as urgent. Once a roll call is over, only a new answer is.
 * @param {Alert[]} alerts
 * @param {Entry[]} unread from before those were fetched, so that they count all of it
 */
export function ringForHelp(alerts, unread) {
  /** @type {Map<string, Map<string, Entry>>} by node, each of its writers' latest message */
  const latest = new Map();
  for (const message of unread.filter((message) => !mutedBy(message.with))) {
    const node = message.with.replace(/.*@/, "");
    latest.set(node, (latest.get(node) ?? new Map()).set(message.with, message));
  }
  const calls = alerts.flatMap((alert) => {
    const { id, ask = [], recipients = [] } = alert;
    return recipients.flatMap((each) => {
      const all = [...(latest.get(each.to)?.values() ?? [])];
      const tallied = inDoubt(ask, each) ? doubtWord : each.answer !== ask[0] && each.answer;
      const messages = all.filter((message) =>
        tallied ? all.length === 1 || !saysSafe(alert, message) : isOpen(alert) && isGuestsWord(alert, message),
      );
      const word = tallied || (messages.length > 0 && doubtWord);
      const heeded = word && !mutedBy(each.to) && (isOpen(alert) || (messages.length > 0 && !each.wrote_since));
      const key = `${id} ${each.to} ${word} ${each.last_word}`;
      return heeded ? (messages.length > 0 ? messages : [undefined]).map((one) => ({ key, from: each.to, word, id: one?.id })) : [];
    });
  });
  const fresh = calls.find(({ key, id }) => !id && !rung.has(key));
  rung = new Set(calls.map(({ key }) => key));
  const inSight = !document.hidden && location.hash === "#/alerts";
  shown = new Set([...rung].filter((key) => inSight || shown.has(key)));
  const outsideBook = !book.kept || book.full;
  // Where a name has several calls, one that it chose itself comes last, and so gives the word.
  calls.sort((a, b) => Number(b.word === doubtWord) - Number(a.word === doubtWord));
  noteCalls(calls.filter(({ key, id }) => id || (outsideBook && !shown.has(key))));
  if (fresh && (inSight || outsideBook)) alarm(`Answer from ${fresh.from}`, fresh.word);
}

/**
 * Reads choices as people type them. Other marks part them only where there is no comma.
 * @param {string} text
 */
export function parseChoices(text) {
  const comma = /[,，、،]/;
  const choices = text
    .split(comma.test(text) ? comma : /[/／;；؛|]/)
    .map((choice) => choice.trim())
    .filter(Boolean);
  const twin = choices.find((choice, i) => choices.slice(0, i).some((earlier) => caseless(earlier) === caseless(choice)));
  if (twin) throw new Error(`the choice “${twin}” is given twice`);
  return choices;
}

/** @param {string} id */
export async function saveTable(id) {
  saveAs("roll-call.csv", await call("GET", `alerts/${id}/csv`));
}

/**
 * The new alert replies to the first, so that its answers count there too.
 * @param {string} id
 */
export async function askAgain(id) {
  /** @type {Alert} */
  const { ask = [], recipients = [], body, type = "", urgent, at, until, roll_call: first = id } = await call("GET", `alerts/${id}`);
  const rest = recipients.filter((each) => (!each.answer || inDoubt(ask, each)) && !each.asking).map(({ to }) => to);
  if (rest.length === 0) throw new Error("no name is left: each has answered, or the question is still on its way there");
  if (!confirm(`Ask ${count(rest.length, "name")} again?`)) return;
  const deadline = `${Math.round((Date.parse(until) - Date.parse(at)) / 1000)}s`;
  const terms = { ask: ask.join(), type, urgent: String(urgent), deadline, reply_to: first };
  await call("POST", `alerts?${new URLSearchParams(terms)}`, { body: JSON.stringify({ list: rest.join("\n"), body }) });
}
