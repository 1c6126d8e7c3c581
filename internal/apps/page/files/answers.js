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
 * Says whether two questions are of one roll call, or undefined if only the asker knows. A repeat replies to the asker's alert.
 * The first question lacks that id, may never have come, and has a further id for each corrected list.
 * @param {Entry} a
 * @param {Entry} b
 */
function oneRollCall(a, b) {
  if (a.id === b.id) return true;
  if (!a.reply_to && !b.reply_to) return false;
  if (a.body !== b.body || a.ask?.join() !== b.ask?.join()) return false;
  return a.reply_to === b.reply_to ? true : undefined;
}

/**
 * Returns the latest answer since a question came, to it or to another asking of it. There is none while a later one, which
 * differs, may have replaced it.
 * @param {Entry} question
 * @param {Entry[]} thread
 */
export function standingAnswer(question, thread) {
  const questions = new Map(thread.filter(({ kind, ask }) => kind === "received" && ask).map((each) => [each.id, each]));
  /** @type {string | undefined} */
  let standing;
  /** @type {(text: string, to: string | undefined, inDoubt: boolean) => void} */
  const weigh = (text, to, inDoubt) => {
    const asked = questions.get(to ?? "");
    const counts = asked ? oneRollCall(question, asked) : false;
    const choice = counts !== false && choiceIn(question, text);
    if (choice && choice !== standing) standing = counts && !inDoubt ? choice : undefined;
  };
  for (const message of thread.slice(thread.indexOf(question))) {
    const { kind, state, reason, reply_to } = message;
    if (kind === "sent" && reply_to && reason !== "expired") weigh(textOf(message), reply_to, state === "failed");
  }
  for (const { stopped, text, fields } of drafts()) if (!stopped) weigh(text, fields?.reply_to, false);
  return standing;
}
