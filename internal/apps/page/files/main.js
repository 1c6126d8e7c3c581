// Signs in, picks the section that the address names, and keeps it fresh.

/** @import { Status } from "../types.js" */
import { refreshAlerts } from "./alerts.js";
import { call, isName, isOwnUsedLink, isPerson, noteNode, Refusal, signedIn, signIn, sleep, thisNode, tokenIn } from "./api.js";
import { showBackups } from "./backups.js";
import { allUnread, book, followBook } from "./book.js";
import { followBulletins } from "./bulletins.js";
import { copy, offerScan } from "./codes.js";
import { barLink, claimAddress, isOwn, mayDropToken, noteLink, signOut, wasSignedOut, whose } from "./device.js";
import { attempt, dateSilences, explain, find, make, onSubmit, part, update, warn, warnOfRetry } from "./dom.js";
import { showDormancy, wake } from "./dormant.js";
import { offerDrafts } from "./drafts.js";
import { openFriends, refreshRoute, showLinks } from "./friends.js";
import { refreshInvitations } from "./invitations.js";
import { showMessages } from "./messages.js";
import { isClosed, showNode } from "./node.js";
import { refreshOutbox, showOutbox } from "./outbox.js";
import { refreshPerson } from "./person.js";
import { learnRights } from "./rights.js";
import { claim, inSetup, openPassing, openSetup } from "./setup.js";
import { refreshWelcome } from "./welcome.js";
import "./export.js";
import "./taps.js";

const refreshSeconds = 2;
let started = false;
/** A link is being tried, or has failed. Whoever brought it is not shown the mail of the stored token. */
let barred = false;
/** What had come at the last look at the alerts. Any further message may be a call for help. */
let heeded = { received: 0, unread: new Set() };
/** The node has not answered since a refresh got no answer. */
let silent = false;
let startedFor = whose();

/** Reads an address such as #/messages/clinic-17. */
function place() {
  const [, tab = "", name = ""] = location.hash.split("/");
  return { tab: (isPerson() ? ["node"] : ["alerts", "friends", "node"]).includes(tab) ? tab : "messages", name: isName(name) ? name : "" };
}

/** Is the request, certificate or card that a code's link has brought, or "". */
const brought = () => location.hash.match(/^#(voltmesh-.*)/)?.[1] ?? "";

/** @param {string} link */
async function follow(link) {
  if (link.includes("#setup=")) return claim(link);
  const [token, node] = [localStorage.getItem("token"), thisNode()];
  await signIn(link);
  // An owner who only turns to another node, as through a tunnel, has not left the device.
  if (token !== localStorage.getItem("token") && (isPerson() || node === thisNode())) barLink(token);
}

/** @param {string} link from the address bar */
async function followAddress(link) {
  if (isOwn(link)) return noteLink(link);
  const another = link.startsWith("#token=");
  if (another && wasSignedOut(link)) throw new Error("this link was signed out on this device: if it is yours, scan or paste it here");
  if (another && !mayDropToken()) return;
  const input = find("token", HTMLInputElement);
  input.value = link; // so that Open tries it again
  await follow(link);
  input.value = "";
  if (link.startsWith("#token=")) noteLink(link);
}

function show() {
  const { tab, name } = place();
  const welcome = tab === "messages" && book.loaded && !book.kept && !isPerson();
  const section = brought() ? "passing" : inSetup() ? "setup" : !started || barred ? "locked" : welcome ? "welcome" : tab;
  for (const each of document.querySelectorAll("section")) each.hidden = each.id !== section;
  part("tabs").hidden = part("alarm").hidden = !started || barred;
  for (const link of part("tabs").querySelectorAll("a")) link.ariaCurrent = link.hash === `#/${tab}` ? "page" : null;
  const peer = section === "messages" ? name : "";
  document.body.classList.toggle("person", isPerson());
  document.body.classList.toggle("in-thread", peer !== "");
  showMessages(peer);
}

/** @param {Status} status */
async function refreshSection(status) {
  const closed = isClosed(status);
  part("alerts-unknown").hidden = !closed;
  part("sent-alerts").hidden = closed;
  if (book.loaded && !book.kept) await refreshWelcome(status);
  if (place().tab === "friends") await refreshRoute().catch((error) => update(part("route-note"), explain(error)));
  if (closed) return;
  await refreshOutbox(status.mail, true);
  if (place().tab === "alerts") await refreshAlerts();
  else await heedAnswers(book.kept && !book.full ? heeded.received : status.mail.received);
}

/** @param {number} received how many messages the node has had, where the conversations may lack some */
async function heedAnswers(received) {
  const unread = allUnread().map(({ id }) => id);
  if (received === heeded.received && unread.every((id) => heeded.unread.has(id))) return;
  try {
    await refreshAlerts();
  } catch (error) {
    if (!(error instanceof Refusal && error.status === 403)) return; // a token need not have the right
  }
  heeded = { received, unread: new Set(unread) };
}

/** A hidden tab refreshes nothing, so there the conversations must tell of answers. */
function bookChanged() {
  wake();
  show();
  showOutbox();
  if (document.hidden && book.kept && !isPerson()) heedAnswers(heeded.received);
}

async function followStatus() {
  for (; ; await sleep(refreshSeconds)) await refresh();
}

async function refreshOwner() {
  /** @type {Status} */
  const status = await call("GET", "status");
  noteNode(status);
  showNode(status);
  showBackups(status);
  showDormancy(status);
  showLinks(status);
  const names = new Set([...status.friends.map(({ name }) => name), ...book.threads.keys()]);
  update(part("names"), ...[...names].map((value) => make("option", { value })));
  await refreshSection(status).then(show).finally(refreshInvitations);
}

async function refresh() {
  if (document.hidden && book.kept && !book.full) return; // else only this finds what is urgent
  try {
    await (isPerson() ? refreshPerson().then(show) : refreshOwner());
    warn("refresh", "");
    if (silent) dateSilences();
    silent = false;
  } catch (error) {
    if (!(error instanceof Refusal)) {
      silent = true;
      update(part("summary"), "No word from the node");
      update(part("links"));
      warn("status", "");
    }
    warnOfRetry("refresh", error);
  }
}

async function navigate() {
  const link = location.hash;
  if (/^#(token|setup)=/.test(link)) {
    if (!isOwn(link) && signedIn() && isPerson()) {
      barred = true;
      if (started) show();
      if (await isOwnUsedLink(link)) localStorage.setItem("came by", tokenIn(link));
    }
    const own = isOwn(link);
    if (!own && signedIn() && isPerson()) {
      signOut(); // the phone has changed hands, whether or not the link is good
      if (started) return location.reload();
    }
    history.replaceState(null, "", location.pathname);
    barred = !own;
    if (started) show();
    await attempt("unlock", async () => {
      await followAddress(link);
      barred = false;
    });
  }
  claimAddress();
  if (started && (inSetup() || whose() !== startedFor)) return location.reload();
  const wanted = inSetup() ? "certificate" : signedIn() && !isPerson() ? "card" : "nothing";
  const taken = brought().startsWith(`voltmesh-${wanted}-`) ? brought() : "";
  if (taken) history.replaceState(null, "", "#/friends");
  openPassing(brought());
  if (inSetup()) openSetup(taken);
  else if (!started && signedIn() && !barred) {
    [started, startedFor] = [true, whose()];
    if (!isPerson()) {
      learnRights();
      followStatus();
    }
    followBook(bookChanged);
    followBulletins(isPerson() ? refresh : undefined); // hundreds of phones may share the node
    offerDrafts();
  }
  show();
  // As on a new page, the keyboard and a screen reader begin at the heading.
  const { tab, name } = place();
  const heading = document.querySelector(tab === "messages" && name ? "#peer" : "section:not([hidden]) > :not([hidden]) h2");
  if (heading instanceof HTMLElement) heading.focus();
  if (started && tab === "node" && name === "backup") part("back-up").scrollIntoView();
  if (started && tab === "friends") openFriends(name, taken);
  if (started && tab === "alerts") refreshAlerts().catch(() => {}); // followStatus tries again, and says why
}

async function unlock() {
  const input = find("token", HTMLInputElement);
  await follow(input.value);
  [input.value, barred] = ["", false];
  await navigate();
}

onSubmit("unlock", unlock);
// What is scanned here, unlike what a camera's app opens, does not enter the browser's history.
offerScan("unlock", (text) => {
  find("token", HTMLInputElement).value = text;
  return unlock();
});

onSubmit("share", () => {
  return copy(Object.assign(find("own-token", HTMLTextAreaElement), { value: localStorage.getItem("token"), hidden: false }));
});

addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", show);
/** Another tab may have signed out, or have changed a draft and be closed before it is sent. */
function heedOtherTabs() {
  if (started && (!signedIn() || whose() !== startedFor)) return location.reload();
  if (started) offerDrafts();
  show();
}
addEventListener("storage", heedOtherTabs);
addEventListener("pageshow", ({ persisted }) => persisted && heedOtherTabs());
navigate();
