// Tells of urgent mail and calls for help that nobody has read, in whatever section or conversation is open.

/** @import { Entry } from "../types.js" */
import { allUnread, book, mutedBy } from "./book.js";
import { make, onSubmit, part, update } from "./dom.js";
import { previewOf, textOf } from "./words.js";

const waitingShown = 2;

/** @type {Set<string>} the messages that have rung */
const rung = new Set();
/** @type {AudioContext | undefined} */
let audio;

/**
 * @typedef {object} Call what a tally says of a name that needs help, or may
 * @property {string} from
 * @property {string} word
 * @property {string} [id] of its latest unread message
 */

/** @type {Map<string, string>} by a message's id, the word of its call */
let calling = new Map();
/** @type {Call[]} those that no conversation shows */
let unseenCalls = [];

/** @param {Call[]} calls */
export function noteCalls(calls) {
  // A message that has rung stays in the bar until it is read, whatever its home has answered since.
  const unread = new Set(allUnread().map(({ id }) => id));
  calling = new Map([...calling].filter(([id]) => unread.has(id)));
  for (const { id, word } of calls) if (id) calling.set(id, word);
  unseenCalls = calls.filter(({ id }) => !id);
  showAlarm();
  showTitle();
}

/** @param {Entry} message */
export const isPressing = (message) => (message.urgent || calling.has(message.id)) && !mutedBy(message.with);

/** A sound is due as soon as the browser allows one. */
let owed = false;

function ring() {
  owed = audio?.state !== "running";
  if (audio?.state !== "running") return;
  for (const start of [0, 0.3, 0.6]) {
    const tone = new OscillatorNode(audio, { frequency: 880 });
    tone.connect(new GainNode(audio, { gain: 0.3 })).connect(audio.destination);
    tone.start(audio.currentTime + start);
    tone.stop(audio.currentTime + start + 0.18);
  }
  navigator.vibrate?.([200, 100, 200]);
}

/** Reports whether urgent mail or a bulletin is still to be read. */
const isAlarming = () => document.querySelector("#alarm a, #bulletins article:not(.read)") !== null;

export function showTitle() {
  const fresh = allUnread().length;
  document.title = `${isAlarming() ? "Urgent! " : ""}${fresh > 0 ? `(${fresh}) ` : ""}Voltmesh`;
}

const wordFor = (/** @type {Entry} */ { id }) => calling.get(id) ?? "Urgent";
const andMore = (/** @type {unknown[]} */ all) => (all.length > 1 ? `, and ${all.length - 1} more` : "");

export function showAlarm() {
  const urgent = [...allUnread(), ...(book.kept ? book.urgentWaiting : book.urgentUnkept)]
    .filter(isPressing)
    .sort((a, b) => Date.parse(a.at ?? "") - Date.parse(b.at ?? ""));
  const fresh = urgent.filter(({ id }) => !rung.has(id));
  for (const { id } of fresh) rung.add(id);
  const [oldest, newest] = [urgent[0], fresh.at(-1)];
  const link = (/** @type {NonNullable<typeof oldest>} */ message) =>
    make(
      "a",
      { href: `#/messages/${message.with}` },
      make("b", {}, `${wordFor(message)}: ${message.with}${message === oldest ? andMore(urgent) : ""}`),
      make("span", { dir: "auto" }, previewOf(message, 200)),
    );
  // What waits for room is in no conversation yet, so the bar is the only place that shows it.
  const shown = new Set([...(oldest ? [oldest] : []), ...book.urgentWaiting.filter(isPressing).slice(-waitingShown)]);
  const toTally = (/** @type {Call} */ { word, from }) =>
    make("a", { href: "#/alerts" }, make("b", {}, `${word}: ${from}${andMore(unseenCalls)}`));
  update(part("alarm"), ...[...shown].map(link), ...unseenCalls.slice(0, 1).map(toTally));
  if (newest) alarm(`${wordFor(newest)}, from ${newest.with}`, textOf(newest));
}

/**
 * Rings, and shows a notification if the page is out of sight.
 * @param {string} title
 * @param {string} text
 */
export function alarm(title, text) {
  ring();
  if (!document.hidden || globalThis.Notification?.permission !== "granted") return;
  try {
    new Notification(title, { body: text.slice(0, 200) });
  } catch {
    // Phones allow that only to a service worker.
  }
}

// A browser lets a page make a sound only after it has been touched.
for (const type of ["click", "keydown"]) {
  addEventListener(type, () => {
    audio ??= new AudioContext();
    audio.resume().then(() => owed && isAlarming() && ring());
  });
}

onSubmit("sound", async () => {
  await audio?.resume();
  ring();
  const allowed = isSecureContext && (await globalThis.Notification?.requestPermission()) === "granted";
  return allowed ? "That was the sound. Notifications are allowed too." : "That was the sound. This browser gives no notifications here.";
});
