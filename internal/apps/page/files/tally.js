// The answers to an alert that asks a question. The node lists those who need help first.

/** @import { Alert, Recipient } from "../types.js" */
import { alarm } from "./alarm.js";
import { call } from "./api.js";
import { count, make } from "./dom.js";

const namesAtOnce = 20;

/**
 * @param {Alert} alert
 * @returns {{ word: string, tone: string, names: string[] }[]}
 */
function groupsOf({ ask = [], recipients = [] }) {
  const names = (/** @type {(each: Recipient) => boolean} */ test) => recipients.filter(test).map(({ to }) => to);
  const answered = ask.map((word, i) => ({ word, tone: i === 0 ? "good" : "bad", names: names(({ answer }) => answer === word) }));
  return [
    ...answered.slice(1),
    ...answered.slice(0, 1),
    { word: "Not answered", tone: "wait", names: names(({ answer, reached }) => !answer && Boolean(reached)) },
    { word: "Not reached", tone: "wait", names: names(({ answer, reached }) => !answer && !reached) },
  ];
}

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

/** @param {Alert[]} alerts */
export function ringForHelp(alerts) {
  const calls = alerts.flatMap(({ id, ask = [], recipients = [] }) =>
    recipients.flatMap(({ to, answer }) => (answer && answer !== ask[0] ? [{ key: `${id} ${to} ${answer}`, to, answer }] : [])),
  );
  const fresh = calls.find(({ key }) => !rung.has(key));
  rung = new Set(calls.map(({ key }) => key));
  if (fresh) alarm(`Answer from ${fresh.to}`, fresh.answer);
}

/**
 * Reads choices as people type them. Other marks part them only where there is no comma.
 * @param {string} text
 */
export function parseChoices(text) {
  const comma = /[,，、،]/;
  return text
    .split(comma.test(text) ? comma : /[/／;；؛|]/)
    .map((choice) => choice.trim())
    .filter(Boolean);
}

/** @param {string} id */
export async function saveTable(id) {
  const href = URL.createObjectURL(await call("GET", `alerts/${id}/csv`));
  make("a", { href, download: "roll-call.csv" }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/**
 * The new alert replies to the first, so that its answers count there too.
 * @param {string} id
 */
export async function askAgain(id) {
  /** @type {Alert} */
  const { ask = [], recipients = [], body, type = "", urgent, at, until, roll_call: first = id } = await call("GET", `alerts/${id}`);
  const rest = recipients.filter(({ answer, asking }) => !answer && !asking).map(({ to }) => to);
  if (rest.length === 0) throw new Error("no name is left: each has answered, or the question is still on its way there");
  if (!confirm(`Ask ${count(rest.length, "name")} again?`)) return;
  const deadline = `${Math.round((Date.parse(until) - Date.parse(at)) / 1000)}s`;
  const terms = { ask: ask.join(), type, urgent: String(urgent), deadline, reply_to: first };
  await call("POST", `alerts?${new URLSearchParams(terms)}`, { body: JSON.stringify({ list: rest.join("\n"), body }) });
}
