// Signs in, picks the section that the address names, and keeps it fresh.

/** @import { Status } from "../types.js" */
import { refreshAlerts } from "./alerts.js";
import { call, isName, isPerson, noteNode, Refusal, signedIn, signIn, sleep, thisNode } from "./api.js";
import { book, followBook } from "./book.js";
import { followBulletins } from "./bulletins.js";
import { copy } from "./codes.js";
import { attempt, explain, find, make, onSubmit, part, update, warn } from "./dom.js";
import { offerDrafts } from "./drafts.js";
import { openFriends, refreshRoute, showLinks } from "./friends.js";
import { refreshInvitations } from "./invitations.js";
import { showMessages } from "./messages.js";
import { showNode } from "./node.js";
import { refreshOutbox } from "./outbox.js";
import { refreshPerson } from "./person.js";
import { claim, inSetup, openPassing, openSetup } from "./setup.js";
import { refreshWelcome } from "./welcome.js";

const refreshSeconds = 2;
let started = false;
/** Whose page this is, if it is one person's. */
const whose = () => (isPerson() ? thisNode() : "");
let startedFor = whose();

/** Reads an address such as #/messages/clinic-17. */
function place() {
  const [, tab = "", name = ""] = location.hash.split("/");
  return { tab: (isPerson() ? ["node"] : ["alerts", "friends", "node"]).includes(tab) ? tab : "messages", name: isName(name) ? name : "" };
}

/** Is the request, certificate or card that a code's link has brought, or "". */
const brought = () => location.hash.match(/^#(voltmesh-.*)/)?.[1] ?? "";

/** @param {string} link */
const follow = (link) => (link.includes("#setup=") ? claim(link) : signIn(link));

function show() {
  const { tab, name } = place();
  const welcome = tab === "messages" && book.loaded && !book.kept && !isPerson();
  const section = brought() ? "passing" : inSetup() ? "setup" : !started ? "locked" : welcome ? "welcome" : tab;
  for (const each of document.querySelectorAll("section")) each.hidden = each.id !== section;
  part("tabs").hidden = !started;
  for (const link of part("tabs").querySelectorAll("a")) link.ariaCurrent = link.hash === `#/${tab}` ? "page" : null;
  const peer = section === "messages" ? name : "";
  document.body.classList.toggle("in-thread", peer !== "");
  showMessages(peer);
}

/** @param {Status} status */
async function refreshSection(status) {
  const { closed, pending, unconfirmed } = status.mail;
  part("alerts-unknown").hidden = !closed;
  part("sent-alerts").hidden = !!closed;
  if (place().tab === "friends") return refreshRoute();
  if (!part("welcome").hidden) await refreshWelcome(status);
  if (closed) return;
  await refreshOutbox(pending + unconfirmed);
  if (place().tab === "alerts") await refreshAlerts();
}

async function followStatus() {
  for (; ; await sleep(refreshSeconds)) await refresh();
}

async function refresh() {
  if (document.hidden) return;
  try {
    if (isPerson()) {
      await refreshPerson();
      return show();
    }
    /** @type {Status} */
    const status = await call("GET", "status");
    noteNode(status);
    showNode(status);
    showLinks(status.friends);
    const names = new Set([...status.friends.map(({ name }) => name), ...book.threads.keys()]);
    update(part("names"), ...[...names].map((value) => make("option", { value })));
    await refreshSection(status);
    show();
    await refreshInvitations();
  } catch (error) {
    if (!(error instanceof Refusal)) {
      update(part("summary"), "No word from the node");
      update(part("links"));
    }
    warn("status", `${explain(error)} Trying again…`);
  }
}

async function navigate() {
  const link = location.hash;
  if (/^#(token|setup)=/.test(link)) {
    history.replaceState(null, "", location.pathname);
    await attempt("unlock", () => follow(link));
  }
  if (started && (inSetup() || whose() !== startedFor)) return location.reload();
  const wanted = inSetup() ? "certificate" : signedIn() && !isPerson() ? "card" : "nothing";
  const taken = brought().startsWith(`voltmesh-${wanted}-`) ? brought() : "";
  if (taken) history.replaceState(null, "", "#/friends");
  openPassing(brought());
  if (inSetup()) openSetup(taken);
  else if (!started && signedIn()) {
    [started, startedFor] = [true, whose()];
    document.body.classList.toggle("person", isPerson());
    if (!isPerson()) followStatus();
    followBook(show);
    followBulletins(isPerson() ? refresh : undefined); // hundreds of phones may share the node
    offerDrafts();
  }
  show();
  // As on a new page, the keyboard and a screen reader begin at the heading.
  const { tab, name } = place();
  const heading = document.querySelector(tab === "messages" && name ? "#peer" : "section:not([hidden]) > :not([hidden]) h2");
  if (heading instanceof HTMLElement) heading.focus();
  if (started && tab === "friends") openFriends(name, taken);
  if (started && tab === "alerts") refreshAlerts().catch(() => {}); // followStatus tries again, and says why
}

onSubmit("unlock", async () => {
  const input = find("token", HTMLInputElement);
  await follow(input.value);
  input.value = "";
  await navigate();
});

onSubmit("share", () => {
  const link = `${location.origin}${location.pathname}#token=${encodeURIComponent(localStorage.getItem("token") ?? "")}`;
  return copy(Object.assign(find("own-link", HTMLTextAreaElement), { value: link, hidden: false }));
});

// The second half of a double tap on a link would press whatever has taken the link's place.
const [doubleTapMs, fingerPixels] = [1000, 40];
/** @type {MouseEvent | undefined} */
let linkTap;
addEventListener(
  "click",
  (tap) => {
    if (tap.detail === 0) return; // the keyboard
    if (tap.target instanceof Element && tap.target.closest("a")) linkTap = tap;
    else if (
      linkTap &&
      tap.timeStamp - linkTap.timeStamp < doubleTapMs &&
      Math.hypot(tap.x - linkTap.x, tap.y - linkTap.y) < fingerPixels
    ) {
      tap.preventDefault();
      tap.stopPropagation();
    }
  },
  { capture: true },
);

addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", show);
addEventListener("storage", () => {
  // Another tab has signed out, or has changed a draft and may be closed before it is sent.
  if (started && (!signedIn() || whose() !== startedFor)) location.reload();
  else if (started) offerDrafts();
  show();
});
navigate();
