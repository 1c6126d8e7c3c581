// This node's answers to the questions in a conversation.

/** @import { Entry } from "../types.js" */
import { drafts } from "./drafts.js";
import { textOf } from "./words.js";

/** Is the same for a text in any letter case, as in the asker's tally. */
const caseless = (/** @type {string} */ text) => text.toUpperCase().toLowerCase().normalize("NFD").replaceAll("i\u0307", "i");

/** Is also the same for what keyboards put in a letter's place. */
const asTyped = (/** @type {string} */ text) => caseless(text.normalize("NFKC")).replace(/[‘’]/g, "'").replace(/[“”]/g, '"');

/** @type {(question: Entry, text: string, plain?: (text: string) => string) => string | undefined} */
const choiceIn = ({ ask = [] }, text, plain = caseless) =>
  ask.find((choice) => choice === text.trim()) ?? ask.find((choice) => plain(choice) === plain(text.trim()));

/**
 * Returns the choice that a typed text means. That is what must be sent, as a tally is stricter.
 * @type {(question: Entry, text: string) => string | undefined}
 */
export const typedChoice = (question, text) => choiceIn(question, text) ?? choiceIn(question, text, asTyped);

/**
 * Returns the ids of a question and its repeats. A repeat replies to the sender's alert, whose id the first question lacks,
 * so it belongs to the nearest one before it that has the same words.
 * @param {Entry} question
 * @param {Entry[]} thread
 */
function rollCallOf(question, thread) {
  const alike = thread.filter(
    ({ kind, ask, body }) => kind === "received" && ask?.join() === question.ask?.join() && body === question.body,
  );
  /** @type {Map<string, string>} by the id of an alert or a question, that of the first question */
  const firsts = new Map();
  let nearest = "";
  for (const { id, reply_to: alert } of alike) {
    if (!alert) nearest = id;
    else if (!firsts.has(alert)) {
      firsts.set(alert, nearest || id);
      nearest = "";
    }
    firsts.set(id, firsts.get(alert ?? "") ?? id);
  }
  return alike.map(({ id }) => id).filter((id) => firsts.get(id) === firsts.get(question.id));
}

/**
 * Returns the latest answer since a question came, to it or to another asking of it. There is none while a later one, which
 * differs, may have arrived.
 * @param {Entry} question
 * @param {Entry[]} thread
 */
export function standingAnswer(question, thread) {
  const ids = rollCallOf(question, thread);
  const sent = thread
    .slice(thread.indexOf(question))
    .filter(({ kind, reason, reply_to = "" }) => kind === "sent" && reason !== "expired" && ids.includes(reply_to));
  const unsent = drafts().filter(({ stopped, fields }) => !stopped && ids.includes(fields?.reply_to ?? ""));
  /** @type {string | undefined} */
  let standing;
  for (const message of sent) {
    const choice = choiceIn(question, textOf(message));
    if (choice && choice !== standing) standing = message.state === "failed" ? undefined : choice;
  }
  return unsent.map(({ text }) => choiceIn(question, text)).findLast(Boolean) ?? standing;
}
