// This node's answers to the questions in a conversation.

/** @import { Entry } from "../types.js" */
import { isPerson } from "./api.js";
import { choiceIn } from "./choices.js";
import { drafts } from "./drafts.js";
import { textOf } from "./words.js";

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

/** No roll call has a longer deadline. */
const openMs = 7 * 86400_000;

/**
 * Returns the latest question that a tally may still be kept of. A node's people are not asked.
 * @param {Entry[]} thread
 */
const openQuestion = (thread) =>
  thread.findLast(({ kind, ask, at = "" }) => kind === "received" && ask && !isPerson() && Date.now() - Date.parse(at) < openMs);

/**
 * Returns what to send for a typed text. It replies to a question only if that is the latest message received, or a "Yes"
 * may be meant for something later. A choice goes in its own spelling, as an older asker counts nothing else.
 * @param {string} text
 * @param {Entry[]} thread
 * @returns {{ body: string, fields?: { reply_to: string } }}
 */
export function asReply(text, thread) {
  const last = thread.findLast(({ kind }) => kind === "received");
  const choice = last && choiceIn(last, text);
  return last && (choice || last === openQuestion(thread)) ? { body: choice ?? text, fields: { reply_to: last.id } } : { body: text };
}

/**
 * Says how the node is counted, if its latest message since a question is no answer.
 * @param {Entry[]} thread
 */
export function afterword(thread) {
  const question = openQuestion(thread);
  if (!question) return undefined;
  const sent = thread.slice(thread.indexOf(question)).filter(({ kind, reason }) => kind === "sent" && reason !== "expired");
  const message = sent.at(-1);
  if (!message || thread.some((each) => each.id === message.reply_to && choiceIn(each, textOf(message)))) return undefined;
  const given = standingAnswer(question, thread);
  const listed = "expect to be listed with those who may need help";
  let meaning = `The question is still open, so ${listed}.`;
  if (given) meaning = given === question.ask?.[0] ? `It comes after “${given}”, so ${listed}.` : `Your answer “${given}” still stands.`;
  return { message, question, meaning };
}
