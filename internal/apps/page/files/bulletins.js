// Warnings to the whole network. They stand above all else, and ring unless somebody has read them at this device.

/** @import { Bulletin, BulletinPage } from "../types.js" */
import { alarm, showTitle } from "./alarm.js";
import { call, Refusal, sleep, thisNode } from "./api.js";
import { attempt, button, count, find, make, onSubmit, part, update } from "./dom.js";
import { newKey } from "./drafts.js";
import { awaitTurn, takeTurn } from "./turns.js";
import { bodyOf, previewOf, sentAt, textOf, timeOf } from "./words.js";

const wait = 25;
const shortWait = 2;
const most = 1000;

/** @type {(Bulletin & { at: string, until: string, ends: number })[]} the newest first */
let inForce = [];

/**
 * Replaces the bytes that are not UTF-8, as one of those must not hide a warning.
 * @param {Bulletin} bulletin
 */
function asText(bulletin) {
  const words = new TextDecoder().decode(Uint8Array.from(atob(bulletin.body), (byte) => byte.charCodeAt(0)));
  return { ...bulletin, body: btoa(String.fromCharCode(...new TextEncoder().encode(words))) };
}

/** @returns {string[]} */
const readHere = () => JSON.parse(localStorage.getItem("read bulletins") ?? "[]");

/**
 * @param {string} id
 * @param {boolean} read
 */
function mark(id, read) {
  const others = readHere().filter((each) => each !== id);
  localStorage.setItem("read bulletins", JSON.stringify([...others.slice(-most), ...(read ? [id] : [])]));
  show();
}

/** @param {typeof inForce[0]} bulletin */
function banner(bulletin) {
  const { id, from, at, until } = bulletin;
  const read = readHere().includes(id);
  return make(
    "article",
    { class: read ? "read" : "" },
    make("b", {}, read ? `${from}:` : `Bulletin from ${from}, ${sentAt(at, bulletin.age_is)}. In force until ${timeOf(until)}.`),
    make("p", { dir: "auto" }, (read ? previewOf : bodyOf)(bulletin, most)),
    button(read ? "Show" : "I have read it", id, () => mark(id, !read)),
  );
}

const text = find("bulletin-text", HTMLTextAreaElement);
const lifetime = find("bulletin-for", HTMLSelectElement);

/** @param {Bulletin} bulletin */
function ownRow(bulletin) {
  const { id } = bulletin;
  const withdraw = () => confirm("End this bulletin everywhere?") && call("DELETE", `bulletins/${id}`);
  const replace = button("Replace it with the text above", id, () => attempt("bulletin", () => send(id)));
  const end = button("Withdraw", id, () => attempt("bulletin", withdraw), "plain danger");
  return make("li", {}, make("span", { dir: "auto" }, previewOf(bulletin, 80)), end, replace);
}

function show() {
  update(part("bulletins"), ...inForce.map(banner));
  update(part("own-bulletins"), ...inForce.filter(({ from }) => thisNode()?.startsWith(`${from} of `)).map(ownRow));
  part("bulletins").hidden = inForce.length === 0;
  showCount();
  showTitle();
}

/** The banners scroll, so on a phone the last may be wholly out of sight. */
function showCount() {
  const { scrollHeight, clientHeight } = part("bulletins");
  const unread = part("bulletins").querySelectorAll("article:not(.read)").length;
  part("more-bulletins").hidden = inForce.length < 2 || scrollHeight <= clientHeight;
  update(part("more-bulletins"), `${count(inForce.length, "bulletin")} above, ${unread} unread`);
}

addEventListener("resize", showCount);

/** @param {() => Promise<void>} [meanwhile] is called every few seconds, between two waits, so that it needs no connection of its own */
export async function followBulletins(meanwhile) {
  const rung = new Set();
  for (let cursor = ""; ; show(), await meanwhile?.()) {
    try {
      if (cursor) {
        const wanted = meanwhile ? shortWait : wait;
        const seconds = takeTurn(wanted) ? wanted : 0;
        if (seconds === 0) await awaitTurn(shortWait);
        /** @type {BulletinPage} */
        const news = await call("GET", `bulletins?after=${cursor}&wait=${seconds}s`, { wait: seconds });
        if (seconds < wait && news.cursor === cursor && news.in_force.length === inForce.length) continue;
      }
      /** @type {BulletinPage} */
      const page = await call("GET", "bulletins");
      const after = (/** @type {number} */ seconds) => new Date(Date.now() + 1000 * seconds).toISOString();
      inForce = page.bulletins
        .map((each) => ({
          ...asText(each),
          at: after(-each.age_s),
          until: after(each.left_s),
          ends: performance.now() + 1000 * each.left_s,
        }))
        .reverse();
      cursor = page.cursor;
      part("bulletin").hidden = part("bulletin-elsewhere").hidden = !page.may_send;
      const fresh = inForce.find(({ id }) => !rung.has(id) && !readHere().includes(id));
      for (const { id } of inForce) rung.add(id);
      if (fresh) {
        show();
        part("bulletins").children[inForce.indexOf(fresh)]?.scrollIntoView();
        alarm(`Bulletin from ${fresh.from}`, textOf(fresh));
      }
    } catch {
      await sleep(2); // the top of the page says why
      [cursor, inForce] = ["", inForce.filter(({ until }) => Date.parse(until) > Date.now())];
    }
  }
}

// A node that is frozen cannot say that one has ended.
setInterval(() => {
  const left = inForce.filter(({ ends }) => ends > performance.now());
  if (left.length === inForce.length) return;
  inForce = left;
  show();
}, 1000);

/** The last try that had no answer. A second press repeats nothing. */
let unanswered = { terms: "", key: "" };

/**
 * Reports whether the try before a repeat went out, and has ended since.
 * @param {Promise<{ id: string }>} repeat
 */
async function isOver(repeat) {
  try {
    const { id } = await repeat;
    return !(await call("GET", "bulletins")).in_force.includes(id);
  } catch (error) {
    if (error instanceof Refusal && error.status === 400) return true;
    throw error;
  }
}

const keepTyped = () => localStorage.setItem("bulletin", JSON.stringify([text.value, lifetime.value]));
const typed = localStorage.getItem("bulletin");
if (typed) [text.value, lifetime.value] = JSON.parse(typed);
part("bulletin").addEventListener("input", keepTyped);

async function send(replaces = "") {
  const body = text.value.trim();
  if (!body) throw new Error("the bulletin has no text");
  if (new Blob([body]).size > most) throw new Error("the bulletin is too long: the limit is 1,000 bytes");
  if (!confirm("Show this on every node of the network, and ring there?")) return "";
  const terms = `${lifetime.value} ${body}`;
  const repeats = unanswered.terms === terms;
  if (!repeats) unanswered = { terms, key: newKey() };
  try {
    const path = `bulletins?${lifetime.value && `for=${lifetime.value}s`}`;
    const issue = () => call("POST", path, { body, headers: { "Idempotency-Key": unanswered.key } });
    if (replaces) await call("POST", `${path}&replaces=${replaces}`, { body });
    else if (!repeats) await issue();
    else if (await isOver(issue())) {
      unanswered.key = newKey();
      await issue();
    }
  } catch (error) {
    if (error instanceof Refusal && error.status < 500) unanswered.terms = "";
    throw error;
  }
  [unanswered.terms, text.value, lifetime.value] = ["", "", ""];
  keepTyped();
  return "The node has it, and passes it to each friend that is in reach.";
}

onSubmit("bulletin", () => send());
