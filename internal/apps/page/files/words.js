// What the page says of messages: their text, their times and their states.

/** @import { Accuracy, Entry } from "../types.js" */
/** @import { Draft } from "./drafts.js" */
import { count, make } from "./dom.js";
import { isFile, isPhoto } from "./photos.js";

/** @typedef {[tone: string, word: string, meaning: string]} State */

const clock = new Intl.DateTimeFormat([], { timeStyle: "short" });
const calendar = new Intl.DateTimeFormat([], { dateStyle: "medium", timeStyle: "short" });

/** @param {string | undefined} time */
export function timeOf(time) {
  if (!time) return "";
  const at = new Date(time);
  return (at.toDateString() === new Date().toDateString() ? clock : calendar).format(at);
}

/**
 * Gives a time that was worked out from an age, and says so if that may be wrong.
 * @param {string | undefined} time
 * @param {Accuracy} [accuracy]
 */
export function sentAt(time, accuracy) {
  if (!time || !accuracy) return timeOf(time);
  return accuracy === "at_least" ? `${timeOf(time)} or earlier` : `about ${timeOf(time)}`;
}

/**
 * @param {number} seconds
 * @param {Accuracy} [accuracy]
 */
export function ageOf(seconds, accuracy) {
  if (!accuracy) return span(seconds);
  return (accuracy === "at_least" ? "at least " : "about ") + (seconds < 60 ? count(Math.floor(seconds), "second") : span(seconds));
}

/** @param {number} seconds */
export function span(seconds) {
  if (seconds >= 2 * 86400) return count(Math.floor(seconds / 86400), "day");
  if (seconds >= 2 * 3600) return count(Math.floor(seconds / 3600), "hour");
  return seconds >= 60 ? count(Math.floor(seconds / 60), "minute") : "under a minute";
}

/** @type {WeakMap<object, string>} so that a search does not decode every message at each key */
const texts = new WeakMap();

/**
 * Returns a message's text, or "" if its body is none.
 * @param {{ body?: string, type?: string }} message
 */
export function textOf(message) {
  if (isFile(message)) return "";
  let text = texts.get(message);
  if (text === undefined) {
    const raw = atob(message.body ?? "");
    try {
      text = new TextDecoder("utf-8", { fatal: true }).decode(new Uint8Array(raw.length).map((_, i) => raw.charCodeAt(i)));
    } catch {
      text = "";
    }
    texts.set(message, text);
  }
  return text;
}

/**
 * @param {{ body?: string, type?: string }} message
 * @param {number} [most] letters
 */
export function bodyOf(message, most) {
  if (!message.body) return make("i", {}, "An empty message");
  if (isPhoto(message)) return make("i", {}, "A photo");
  if (isFile(message)) return make("i", {}, `A file (${message.type}, ${count(atob(message.body).length, "byte")})`);
  return textOf(message).slice(0, most) || make("i", {}, `Data that is not text (${count(atob(message.body).length, "byte")})`);
}

/**
 * Joins the lines of a text. Each keeps its own direction.
 * @param {string} text
 */
export const inOneLine = (text) => make("span", {}, ...text.split(/(\n)/).map((line, i) => (i % 2 ? line : make("bdi", {}, line))));

/** @type {typeof bodyOf} */
export function previewOf(message, most) {
  const body = bodyOf(message, most);
  return typeof body === "string" && body.includes("\n") ? inOneLine(body) : body;
}

/**
 * @param {string} to
 * @param {string | undefined} waitingFor as in the outbox
 */
export function obstacle(to, waitingFor) {
  /** @type {Record<string, string>} */
  const reasons = {
    name: `Nobody called ${to} has been found: that node is off or cut off, or the name is mistyped.`,
    revoked: `The name ${to} is revoked. Nothing goes there until the network's authority gives it to new keys.`,
    conflict: `Two nodes hold the name ${to}. Nothing goes there until the network's authority gives it to new keys.`,
    answer: `There is no answer from ${to}.`,
    room: `The inbox or disk of ${to} is full, or its friends have no room for a copy.`,
    turn: "Earlier messages go first, or it has missed its turn.",
    friends: `${to} has stopped it, but can be sure that it never arrived only once all its own friends are in reach.`,
    history: `${to} has lost its disk or its history. The message goes once both nodes have heard from their friends, or their owners have given up the silent ones.`,
    members: `Every node that serves ${to} must first say that it does not have this message, or an earlier one, already.`,
    copies: "This node's friends have yet to store the result.",
  };
  return reasons[waitingFor ?? ""] ?? "";
}

/**
 * A bar comes first, unless the message only waits for this node's friends.
 * @param {Partial<import("../types.js").Waiting>} waiting
 */
export const obstacleOf = ({ waiting_for, barred }) => (barred && waiting_for !== "copies" ? barred : waiting_for);

/**
 * @param {Pick<Entry, "reason" | "no_such_person" | "served_by" | "cancelled" | "with"> & { state?: string }} message one that was sent
 * @param {Partial<import("../types.js").Waiting>} [waiting] what the outbox says of it
 * @returns {State}
 */
export function describe({ state, reason, no_such_person, served_by, cancelled, with: to }, waiting = {}) {
  const [waitingFor, { never_left }] = [obstacleOf(waiting), waiting];
  const delivered = served_by ? `Delivered to ${served_by}` : "Delivered";
  if (state === "delivered") return ["good", delivered, cancelled ? "It was too late to cancel it." : ""];
  if (state !== "failed" && cancelled) return ["wait", "Cancelling", ""];
  if (state !== "failed") return ["wait", "Waiting", `The node has it, and keeps trying. ${obstacle(to, waitingFor)}`];
  if (no_such_person) {
    const [person, node] = to.split("@");
    return ["bad", "No such person", `${node} has nobody called ${person}, or that person has left since you wrote.`];
  }
  if (reason === "expired") {
    const never = `It never reached ${to}, and never will.`;
    return cancelled ? ["", "Cancelled", never] : ["bad", "Not delivered", `Time ran out. ${never}`];
  }
  if (reason === "unconfirmed" && never_left) {
    const why = `It never left this node. ${obstacle(to, waitingFor)}`;
    return cancelled ? ["", "Cancelled", why] : ["bad", "Not confirmed", `Time ran out. ${why}`];
  }
  if (reason === "unconfirmed") {
    const why = `${cancelled ? "It is no longer sent." : "Time ran out."} ${obstacle(to, waitingFor)}`;
    return ["bad", "Not confirmed", `${why} It may have arrived: you will see here once that is known.`];
  }
  return ["bad", "Unknown", "It may have arrived, but the record of that is lost."];
}

/**
 * @param {Draft} draft
 * @returns {State}
 */
export function describeDraft({ trouble = "", cancelling, stopped, confirmed }) {
  if (stopped) return ["bad", "Not sent", trouble];
  if (cancelling) return ["wait", "Cancelling", `${trouble} The node may have it already. Keep this page open, and you will see here.`];
  if (confirmed) return ["wait", "Waiting", "The node has it."];
  return trouble ? ["wait", "Still sending", `${trouble} Keep this page open, and it tries again.`] : ["wait", "Sending", ""];
}
