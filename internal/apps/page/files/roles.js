// A member answers a letter to its role from its own name, and so in another conversation.

/** @import { Entry } from "../types.js" */
import { allMessages, sentMessage } from "./book.js";
import { count, make } from "./dom.js";
import { previewOf } from "./words.js";

/** Returns, for each letter to a role, what its member has written in reply or before it got anything further. */
function answersByLetter() {
  /** @type {Map<string, Entry>} the latest that each name was sent */
  const latest = new Map();
  /** @type {Map<Entry, Entry[]>} */
  const answers = new Map();
  for (const message of allMessages()) {
    if (message.kind === "sent") latest.set(message.served_by ?? message.with, message);
    if (message.kind !== "received") continue;
    const letter = sentMessage(message.reply_to ?? "") ?? latest.get(message.with);
    if (letter?.served_by !== message.with) continue;
    if (!answers.has(letter)) answers.set(letter, []);
    answers.get(letter)?.push(message);
  }
  return answers;
}

/** Returns the lines that lead from such a letter to its answers, and from the first of those back. */
export function roleNotes() {
  /** @type {Map<Entry, HTMLElement>} */
  const notes = new Map();
  const line = (/** @type {string} */ to, /** @type {string} */ words, /** @type {Entry} */ quoted) =>
    make("p", { class: "quiet" }, make("a", { href: `#/messages/${to}` }, `${words}: “`, make("bdi", {}, previewOf(quoted, 80)), "”"));
  for (const [letter, answers] of answersByLetter()) {
    const [first, unread] = [answers[0], answers.filter((each) => each.unread)];
    if (!first) continue;
    const news = unread.length > 0 ? ` (${count(unread.length, "new message")})` : "";
    notes.set(letter, line(first.with, `${first.with} has written since${news}`, unread[0] ?? first));
    notes.set(first, line(letter.with, `It follows your message to ${letter.with}`, letter));
  }
  return notes;
}
