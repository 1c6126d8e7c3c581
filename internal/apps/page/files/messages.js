// The conversation that is open.

/** @import { Entry } from "../types.js" */
/** @import { Draft } from "./drafts.js" */
/** @import { State } from "./words.js" */
import { isPressing, showAlarm } from "./alarm.js";
import { afterword, asReply, standingAnswer } from "./answers.js";
import { call, cancel, cancelSeconds, changes, isPerson, parseName } from "./api.js";
import { book, markRead, wasSentAgain } from "./book.js";
import { askCouriers, courierLabel, courierNotes, hadCouriers, mayAskCouriers } from "./couriers.js";
import { attempt, button, count, explain, find, make, onSubmit, part, update } from "./dom.js";
import { cancelDraft, draftEvents, drafts, forget, lastCursor, replaced, save, send } from "./drafts.js";
import { showList } from "./list.js";
import { breakable, startOf } from "./long.js";
import { showMuting } from "./muting.js";
import { outbox, outboxIsWhole } from "./outbox.js";
import { attachment, isFile, isPhoto, shrink } from "./photos.js";
import { readSoFar, watchReading, whollyInView } from "./reading.js";
import { roleNotes } from "./roles.js";
import { ageOf, bodyOf, describe, describeDraft, previewOf, sentAt, textOf, timeOf } from "./words.js";

const shownAtOnce = 100;
/** Mail that took this long says so, as it does in "voltmesh inbox". */
const lateSeconds = 300;
const scroller = part("scroller");
const text = find("text", HTMLTextAreaElement);
const urgentBox = find("urgent", HTMLInputElement);
const deadline = find("deadline", HTMLSelectElement);
const usualDeadline = deadline.value;
let peer = "";
/** @type {{ from: number, to: number } | undefined} the part of the conversation that is shown, once it has been opened */
let range;
/** @type {Set<Entry>} those that have been on the screen, and that the node is being told of */
const seen = new Set();

/** After a tap the buttons rest this long, since a second tap would land on whichever takes the first one's place. */
const restMs = 1000;
let resting = false;
/** The reader is done with the conversation, so nothing more of it counts as read. */
let removing = false;

/** The reader has come by the alarm or an urgent row, so the conversation opens at its urgent message. */
let alarmed = false;
/** Or by a search, so it opens at the message with this id. */
let found = "";

/** @type {Map<string, string>} by a message's id, why the latest try to cancel it failed */
const failedCancels = new Map();

/** @type {WeakSet<Entry>} long messages that the reader has asked to see whole */
const unfolded = new WeakSet();
const isFolded = (/** @type {Entry} */ message) => !unfolded.has(message) && startOf(textOf(message)) !== textOf(message);

const thread = () => book.threads.get(peer) ?? [];
const isNew = (/** @type {Entry} */ message) => message.unread && !seen.has(message);
const isSought = (/** @type {Entry} */ message) => (found ? message.id === found : isNew(message) && (isPressing(message) || !alarmed));

/**
 * @param {boolean} mine
 * @param {Node | string} body
 * @param {string} time
 * @param {State} [state]
 */
function bubble(mine, body, time, state) {
  const notes = make("p", { class: "quiet notes" }, time);
  if (state) notes.append(time && " · ", make("b", { class: state[0] }, state[1]), state[2] && `. ${state[2]}`);
  const speaker = make("span", { class: "unseen" }, mine ? "You: " : `${peer}: `);
  return make(
    "li",
    { class: mine ? "bubble mine" : "bubble" },
    speaker,
    make("p", { class: "body", dir: "auto" }, typeof body === "string" ? breakable(body) : body),
    notes,
  );
}

/**
 * @param {string} label
 * @param {string} value as for button
 * @param {() => unknown} action
 */
function act(label, value, action) {
  const made = button(label, value, async () => {
    scroller.focus();
    resting = true;
    showMessages(peer);
    const done = attempt("compose", action);
    setTimeout(() => {
      resting = false;
      showMessages(peer);
    }, restMs);
    await done;
    showMessages(peer);
  });
  made.toggleAttribute("disabled", resting);
  return made;
}

/** @param {Entry} message */
function sendAgain(message, to = peer) {
  const [body, type] = isFile(message) ? [message.body ?? "", message.type] : [textOf(message)];
  const couriers = hadCouriers(message.id) || undefined;
  send(to, body, Number(deadline.value), message.urgent ?? false, message.id, { type, reply_to: message.reply_to, couriers });
  location.hash = `#/messages/${to}`;
  if (to === peer) showEnd();
  if (couriers) return "This is a new message, which friends are asked to carry too.";
  return "This is a new message. If friends were to carry the old one, ask them again.";
}

/** Returns "" if the writer thinks better of it. */
function askName() {
  const name = prompt("Send it to which name?", peer);
  return name === null ? "" : parseName(name);
}

/** @param {Entry} message */
async function readdress(message) {
  const to = askName();
  if (!to) return;
  const open = !message.state || message.reason === "unconfirmed";
  const { state } = open ? await cancel(message.id, cancelSeconds) : message;
  if (state === "delivered") throw new Error(`it has been delivered to ${message.with} meanwhile, so it was not sent to ${to}`);
  sendAgain(message, to);
}

/** @param {string} id */
function tryToCancel(id) {
  failedCancels.delete(id);
  return cancel(id).then(
    ({ never_left }) => void Object.assign(outbox.get(id) ?? {}, { never_left }), // the outbox is fetched only now and then
    (error) => void failedCancels.set(id, explain(error)),
  );
}

/** @param {Entry} message */
const contentOf = (message) =>
  isPhoto(message) ? attachment(message) : isFolded(message) ? `${startOf(textOf(message))}…` : bodyOf(message);

/** @type {(message: Entry, whole: boolean) => HTMLElement} whole is as for courierNotes */
function sentBubble(message, whole) {
  const { id, state, cancelled } = message;
  const waitingFor = outbox.get(id)?.waiting_for;
  const item = bubble(true, contentOf(message), timeOf(message.at), describe(message, outbox.get(id)));
  const waits = !state && !cancelled;
  const actions = waits ? [act("Cancel", id, () => tryToCancel(id))] : [];
  if (!state || message.reason === "unconfirmed") item.append(...courierNotes(outbox.get(id), "p", outbox, whole));
  const failure = cancelled ? undefined : failedCancels.get(id);
  if (failure) item.append(make("p", { class: "quiet bad" }, make("b", {}, "The cancel failed."), waits ? ` ${failure} Try again.` : ""));
  if (message.person) item.append(make("p", { class: "quiet" }, `It was sent by ${message.person}, whom this node has lost.`));
  if (wasSentAgain(message)) item.append(make("p", { class: "quiet" }, "It was sent again."));
  else if (textOf(message) || isFile(message)) {
    if (state === "failed") actions.push(act("Send again", id, () => sendAgain(message)));
    if (state === "failed" || (waits && waitingFor === "name")) actions.push(act("Change the name", id, () => readdress(message)));
  }
  if (waits && mayAskCouriers(outbox.get(id))) actions.push(act(courierLabel, id, () => askCouriers(id, outbox)));
  item.append(make("div", { class: "actions" }, ...actions));
  return item;
}

/** @param {Entry} message */
function receivedBubble(message) {
  const { id, at, delay_s: delay = 0, age_is } = message;
  /** @type {State | undefined} */
  const late = delay >= lateSeconds ? ["wait", `Came ${ageOf(delay, age_is)} late`, ""] : undefined;
  const item = bubble(false, contentOf(message), sentAt(at, age_is), late);
  if (message.body && !textOf(message) && !isPhoto(message)) item.append(make("p", {}, attachment(message)));
  if (message.role) item.append(make("p", { class: "quiet" }, `It is for ${message.role}, which this node serves.`));
  if (message.person && !isPerson())
    item.append(make("p", { class: "quiet" }, `It is for ${message.person}, whom this node did not have.`));
  if (message.ask)
    item.append(markedChoices(message), make("p", { class: "quiet" }, "The latest choice counts, for everyone at this node."));
  if (message.recovered) {
    item.append(
      make("p", { class: "quiet" }, make("b", { class: "wait" }, "Recovered"), " after a lost disk. Newer messages may have come first."),
    );
  }
  if (message.unread && isLong(textOf(message))) {
    const skip = act("Mark as read", id, () => markRead(peer, [message]));
    item.append(make("div", { class: "actions" }, skip));
  }
  return item;
}

/**
 * One tap answers a question. Another changes the answer, however soon, so these buttons never rest.
 * @param {Entry} question
 */
const choices = ({ id, ask = [] }) =>
  ask.map((choice) => {
    // Even the answer that shows is sent, since a command or a program may have given another.
    const made = act(choice, id, () => send(peer, choice, Number(usualDeadline), false, "", { reply_to: id }));
    made.removeAttribute("disabled");
    made.classList.add("choice");
    return made;
  });

/** @param {Entry} question */
function markedChoices(question) {
  const [given, buttons] = [standingAnswer(question, thread()), choices(question)];
  for (const made of buttons) made.ariaPressed = String(made.textContent === given);
  return make("div", { class: "actions choices" }, ...buttons);
}

/** @param {{ question: Entry, meaning: string }} afterword */
const howCounted = ({ question, meaning }) => [
  make("p", { class: "quiet" }, make("b", { class: "wait" }, "This does not count as an answer."), ` ${meaning}`),
  make("p", { class: "quiet" }, "Tap to answer “", make("bdi", {}, previewOf(question, 80)), "”"),
  make("div", { class: "actions" }, ...choices(question)),
];

/** Nobody has to scroll through all of such a text to be done with it. */
const isLong = (/** @type {string} */ body) => body.length > 1000 || body.split("\n").length > 30;

/** @type {typeof sentBubble} */
function messageBubble(message, whole) {
  const item = message.kind === "sent" ? sentBubble(message, whole) : receivedBubble(message);
  item.dataset.id = message.id;
  if (isFolded(message)) item.querySelector(".body")?.after(act("Show all of it", message.id, () => unfolded.add(message)));
  item.classList.toggle("urgent", message.urgent ?? false);
  if (message.urgent) item.querySelector(".body")?.before(make("b", { class: "quiet bad" }, "Urgent"));
  return item;
}

/** @param {Draft} draft */
function draftBubble(draft) {
  const { key, trouble, cancelling, stopped } = draft;
  const item = bubble(true, draft.fields?.type ? bodyOf({ body: draft.text, ...draft.fields }) : draft.text, "", describeDraft(draft));
  const again = (to = draft.to) => {
    send(to, draft.text, Number(deadline.value), draft.urgent, replaced(key), draft.fields);
    forget(key);
    location.hash = `#/messages/${to}`;
  };
  const elsewhere = () => {
    const to = askName();
    if (to) again(to);
  };
  const actions = stopped
    ? [act("Send again", key, () => again()), act("Change the name", key, elsewhere), act("Remove", key, () => forget(key))]
    : [];
  if (!stopped && trouble && !cancelling) actions.push(act("Cancel", key, () => cancelDraft(key)));
  item.append(make("div", { class: "actions" }, ...actions));
  return item;
}

/**
 * Drafts come last, but one that has stopped stays where it then was.
 * @param {Entry[]} messages
 */
function bubblesOf(messages) {
  const placeOf = (/** @type {Draft} */ { stopped, behind }) =>
    !stopped ? messages.length : behind === "" ? 0 : messages.findLastIndex(({ id }) => id === behind) + 1 || messages.length;
  const whole = outboxIsWhole();
  const bubbles = messages.map((each) => messageBubble(each, whole));
  for (const [message, note] of roleNotes()) bubbles[messages.indexOf(message)]?.querySelector(".notes")?.after(note);
  const after = afterword(thread());
  if (after) bubbles[messages.indexOf(after.message)]?.append(...howCounted(after));
  const unsent = drafts().filter(({ to }) => to === peer);
  for (const draft of unsent.sort((a, b) => placeOf(a) - placeOf(b)).reverse()) bubbles.splice(placeOf(draft), 0, draftBubble(draft));
  return bubbles;
}

const scrolledToEnd = (height = scroller.clientHeight) => scroller.scrollHeight - scroller.scrollTop - height < 80;
const scrollToEnd = () => scroller.scrollTo(0, scroller.scrollHeight);

/**
 * Scrolls as far towards the end as leaves in view the first part of a new message that has not been read.
 * @param {number} top messages above this are passed over
 */
function scrollToNews(top) {
  const fresh = new Set(thread().flatMap((message) => (isSought(message) ? [message.id] : [])));
  const item = [...part("bubbles").querySelectorAll("li")].find((each) => each.offsetTop >= top && fresh.has(each.dataset.id ?? ""));
  if (item) scroller.scrollTo(0, item.offsetTop - 16 + readSoFar(item.dataset.id ?? ""));
  else scrollToEnd();
}

/** @param {Entry[]} messages */
async function report(messages) {
  for (const message of messages) seen.add(message);
  await markRead(peer, messages).catch(() => {}); // they then stay unread
  for (const message of messages) seen.delete(message);
}

function newBubbles() {
  const fresh = new Set(thread().flatMap((message) => (isNew(message) ? [message.id] : [])));
  return fresh.size === 0
    ? []
    : [...part("bubbles").querySelectorAll("li")].filter((each) => !each.matches(".mine") && fresh.has(each.dataset.id ?? ""));
}

watchReading(scroller, newBubbles, (ids) => {
  if (ids.size > 0 && book.loaded && !removing)
    report(thread().filter((message) => isNew(message) && !isFolded(message) && ids.has(message.id)));
  if (!document.hidden) offerNewer();
});

function offerNewer() {
  const fresh = thread().filter(isNew).length;
  part("newer").hidden = newBubbles().filter((each) => whollyInView(each, scroller)).length === fresh;
  update(part("newer"), `Show ${count(fresh, "new message")}`);
}

/** @param {boolean} follow whether to scroll on to what is added */
function showThread(follow = scrolledToEnd() && part("later").hidden === true) {
  const all = thread();
  const opening = !range || range.from > all.length;
  const height = scroller.scrollHeight;
  if (!range || opening) {
    const first = all.findIndex(isSought);
    const from = Math.max(0, Math.min(all.length - shownAtOnce, first < 0 ? Infinity : first));
    range = { from, to: all.length > from + 2 * shownAtOnce ? from + shownAtOnce : Infinity };
  }
  part("thread-gap").hidden = !book.gap && !book.partial;
  part("earlier").hidden = range.from === 0;
  part("later").hidden = range.to >= all.length;
  if (range.to >= all.length) range.to = Infinity;
  update(part("bubbles"), ...bubblesOf(all.slice(range.from, range.to)));
  part("remove").hidden = all.length === 0;
  const top = opening ? 0 : scroller.scrollTop;
  const moves = opening || (follow && scroller.scrollHeight !== height);
  if (moves) scrollToNews(top);
  offerNewer();
  if (moves) scrollToNews(top); // the button may have taken some of the height
  if (opening) [alarmed, found] = [false, ""];
  if (!book.loaded) range = undefined; // the conversation is not all here yet
}

function showEnd() {
  range = { from: Math.max(0, thread().length - shownAtOnce), to: Infinity };
  showThread(false);
  scrollToEnd();
}

function keepTyped() {
  const typed = { text: text.value, urgent: urgentBox.checked, deadline: deadline.value };
  if (text.value) localStorage.setItem(`typed ${peer}`, JSON.stringify(typed));
  else localStorage.removeItem(`typed ${peer}`);
}

/**
 * Shows the conversations, with the one with that node open, or none for "".
 * @param {string} name
 */
export function showMessages(name) {
  if (name !== peer) {
    const typed = { text: "", urgent: false, deadline: usualDeadline, ...JSON.parse(localStorage.getItem(`typed ${name}`) ?? "{}") };
    [peer, range, text.value, urgentBox.checked, deadline.value] = [name, undefined, typed.text, typed.urgent, typed.deadline];
    update(part("bubbles"));
    part("newer").hidden = true;
    attempt("compose", () => {});
  }
  showAlarm();
  showMuting(peer);
  part("thread").hidden = !peer;
  part("no-thread").hidden = !!peer;
  if (peer) {
    update(part("peer"), peer);
    part("peer-route").setAttribute("href", `#/friends/${peer.replace(/.*@/, "")}`);
    showThread();
  }
  showList(peer);
}

function reopen() {
  range = undefined;
  if (peer) showThread();
}

draftEvents.addEventListener("change", () => {
  const unplaced = drafts().find(({ stopped, behind }) => stopped && behind === undefined);
  if (unplaced && book.loaded) save({ ...unplaced, behind: book.threads.get(unplaced.to)?.at(-1)?.id ?? "" });
  else showMessages(peer);
});
changes.addEventListener("change", () => showMessages(peer));
part("compose").addEventListener("input", keepTyped);
addEventListener("storage", ({ key, oldValue, newValue }) => {
  const sentElsewhere = key === `typed ${peer}` && newValue === null && JSON.parse(oldValue ?? "{}").text === text.value;
  if (sentElsewhere) [text.value, urgentBox.checked] = ["", false];
});
part("newer").addEventListener("click", reopen);
part("peers").addEventListener("click", ({ target }) => {
  const link = target instanceof Element ? target.closest("a") : null;
  [found, alarmed] = [link?.dataset.found ?? "", link?.matches(".urgent") ?? false];
  if ((found || alarmed) && link?.hash === location.hash) reopen();
});
part("alarm").addEventListener("click", (event) => {
  alarmed = true;
  if (event.target instanceof Element && event.target.closest("a")?.hash === location.hash) reopen();
});

onSubmit("begin", () => call("PUT", "conversations"));

onSubmit("compose", () => {
  if (!text.value.trim()) throw new Error("the message has no text");
  const { body, fields } = asReply(text.value, thread());
  send(peer, body, Number(deadline.value), urgentBox.checked, "", fields);
  [text.value, urgentBox.checked] = ["", false];
  keepTyped();
  text.focus();
  showEnd();
});

const photo = find("photo", HTMLInputElement);
part("add-photo").addEventListener("click", () => photo.click());
photo.addEventListener("change", () =>
  attempt("compose", async () => {
    const [to, file, wish] = [peer, photo.files?.[0], urgentBox.checked];
    const urgent = wish && !isPerson(); // hers is limited to less than a photo
    photo.value = "";
    if (!file) return;
    send(to, await shrink(file), Number(deadline.value), urgent, "", { type: "image/jpeg" });
    if (to === peer && !text.value.trim()) urgentBox.checked = false; // else it is for the text too
    if (to === peer) showEnd();
    const plain = wish && !urgent ? "A photo is too large to be urgent, so it goes as ordinary mail. " : "";
    return plain + (text.value.trim() && "Your text does not go with the photo: press Send for that.");
  }),
);

part("remove").addEventListener("click", () =>
  attempt("compose", async () => {
    const name = peer;
    const doubtful = thread().filter(({ id, reason }) => reason === "unconfirmed" && !outbox.get(id)?.never_left).length;
    const untold = doubtful > 0 ? ` You will not learn what became of ${count(doubtful, "message")} marked Not confirmed.` : "";
    const stays = `Waiting messages are cancelled. Any that may arrive all the same stay here, and so do unread ones.${untold}`;
    const cursor = encodeURIComponent(lastCursor());
    if (!confirm(`Remove the conversation with ${name}, for every device? Its rows leave the log of messages too. ${stays}`)) return;
    for (const { key, stopped, confirmed, unentered } of drafts().filter(({ to }) => to === name))
      (stopped || (confirmed && !unentered) ? forget : cancelDraft)(key);
    removing = true;
    /** @type {{ unsettled?: number }} */
    const { unsettled } = await call("DELETE", `conversations/${name}?seen=${cursor}`).finally(() => (removing = false));
    localStorage.removeItem(`typed ${name}`);
    if (unsettled) throw new Error(`it is removed, but for ${count(unsettled, "message")} whose outcome you have yet to see`);
    location.hash = "#/messages";
  }),
);

// On a phone, Enter starts a new line, because there is no Shift-Enter.
text.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && !event.shiftKey && !event.isComposing && matchMedia("(hover: hover)").matches) {
    event.preventDefault();
    text.form?.requestSubmit();
  }
});

// A phone's keyboard, or a long draft, must not cover the newest message.
let lastHeight = 0;
new ResizeObserver(() => {
  if (scrolledToEnd(lastHeight) && !thread().some(isNew)) scrollToEnd();
  lastHeight = scroller.clientHeight;
}).observe(scroller);

part("earlier").addEventListener("click", () => {
  const below = scroller.scrollHeight - scroller.scrollTop;
  if (range) range.from = Math.max(0, range.from - shownAtOnce);
  showThread(false);
  scroller.scrollTop = scroller.scrollHeight - below;
});

part("later").addEventListener("click", () => {
  if (range) range.to += shownAtOnce;
  showThread(false);
});
