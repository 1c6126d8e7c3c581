// Friends and their links, the split of mail between them, and swapping cards.

/** @import { Code, Link, Split } from "../types.js" */
import { call, parseName, Refusal, sleep } from "./api.js";
import { copy, linkedHere, offerScan, showCode } from "./codes.js";
import { attempt, button, count, explain, find, make, onSubmit, part, update } from "./dom.js";
import { lacks } from "./rights.js";
import { obstacle } from "./words.js";

// A link that is past one of these is called weak, slow or busy.
const weakLoss = 0.1;
const slowMs = 250;
const busyPackets = 32;

const address = find("address", HTMLInputElement);
const ownCard = find("own-card", HTMLTextAreaElement);
const theirCard = find("their-card", HTMLTextAreaElement);
const routeName = find("route-name", HTMLInputElement);

/** @param {number} share */
const percent = (share) => `${Math.round(100 * share)}%`;

/**
 * Returns a link's tone, its health in a word or two, and the details.
 * @param {Link} link
 * @returns {[string, string, string]}
 */
function health({ up, address, trouble, down, loss, delay_ms: delay, queued }) {
  if (!up) return ["bad", "Not connected", explain(trouble || down)];
  const details = `${delay < 1 ? "Under 1" : Math.round(delay)} ms away · ${percent(loss)} lost · ${address}`;
  if (loss >= weakLoss) return ["wait", "Weak", details];
  if (queued >= busyPackets) return ["wait", "Busy", `${details} · ${count(queued, "packet")} queued`];
  return delay >= slowMs ? ["wait", "Slow", details] : ["good", "Good", details];
}

/** @param {string} name */
async function removeFriend(name) {
  const waits = awaited.includes(name) ? " This node still waits for the mail that it holds, until you use Give up under This node." : "";
  if (!confirm(`Remove ${name}? The two nodes then no longer link, and you need its card to add it again.${waits}`)) return "";
  await call("DELETE", `friends/${name}`);
  return `${name} is no longer a friend. If you keep a backup, make a new one under This node.`;
}

/** @type {string[]} as last shown */
let friends = [];

/** @type {string[]} those that the node waits for after a lost disk */
let awaited = [];

/** @param {import("../types.js").Status} status */
export function showLinks({ friends: links, mail: { closed } }) {
  awaited = closed?.behind ? closed.waiting_for.map(({ name }) => name) : [];
  if (links.some(({ name }) => !friends.includes(name))) attempt("friend-list", () => {}); // it may be the one that was removed
  friends = links.map(({ name }) => name);
  const rows = links.map((link) => {
    const [tone, word, details] = health(link);
    const remove = button("Remove", link.name, () => attempt("friend-list", () => removeFriend(link.name)), "plain danger needs-friends");
    remove.ariaLabel = `Remove ${link.name}`;
    return make("li", {}, make("b", {}, link.name), make("b", { class: tone }, word), make("span", { class: "quiet" }, details), remove);
  });
  part("invite-new").hidden = part("route").hidden = rows.length === 0;
  if (rows.length > 0) part("invite").hidden = false;
  update(part("links"), ...(rows.length > 0 ? rows : [make("li", {}, make("span", {}, "No friends yet. Swap cards below."))]));
}

let routeTo = "";

const probeSeconds = 10;
let probing = false;
/** The name that did not answer the latest probe. The split tells only of the first hop, which may lead nowhere. */
let unanswered = "";

/** @param {string} to */
async function probe(to) {
  if (probing) return;
  probing = true;
  unanswered = await call("GET", `trace/${to}`).then(
    () => "",
    (error) => (error instanceof Refusal ? to : ""),
  );
  await sleep(probeSeconds);
  probing = false;
}

/** Shows the split for the name that was asked about, as it is now. */
export async function refreshRoute() {
  const to = routeTo;
  if (!to || lacks("admin")) return;
  /** @type {Split} */
  const split = await call("GET", `split/${to}`);
  if (to !== routeTo) return;
  if (split.shares.length > 0) probe(to);
  else unanswered = "";
  const shares = to === unanswered ? [] : split.shares;
  const doubt = to === unanswered ? " It did not answer a probe, which can also happen over a very slow link." : "";
  let none = `No way to ${to} is known now. It is off, cut off, or spelt otherwise.`;
  if (to === part("name").textContent) none = "That is this node.";
  if (split.members) none = `${to} is a role. Its mail goes to the first of these that answers: ${split.members.join(", ")}.`;
  update(part("route-note"), obstacle(to, split.barred) || (shares.length > 0 ? `Messages to ${to} would now leave by:` : none + doubt));
  const rows = shares.map(({ friend, share }) =>
    make(
      "li",
      {},
      make("b", {}, friend),
      make("span", {}, percent(share)),
      make("progress", { value: String(share), "aria-hidden": "true" }),
    ),
  );
  update(part("shares"), ...rows);
}

/** @param {string} to */
function askRoute(to) {
  [routeTo, routeName.value, unanswered] = [to, to, ""];
  update(part("route-note"), `Looking for ${to}…`);
  update(part("shares"));
  return refreshRoute();
}

async function refreshCard(method = "GET") {
  const asked = address.value;
  ownCard.value = "";
  part("card-code").firstElementChild?.setAttribute("hidden", "");
  /** @type {{ card: string, address: string, likely_address?: string }} */
  let answer = await call(method, `card?address=${encodeURIComponent(asked)}`);
  if (answer.likely_address && method === "GET") answer = await call(method, `card?address=${encodeURIComponent(answer.likely_address)}`);
  /** @type {Code} */
  const { rows } = await call("POST", `code${linkedHere}`, { body: answer.card });
  if (asked !== address.value) return;
  [ownCard.value, address.value] = [answer.card, answer.address];
  await showCode("card-code", rows);
}

/**
 * Shows whose a card is. Only the owner's tap adds it, since any site can make a link.
 * @param {string} text
 */
async function takeCard(text) {
  theirCard.value = "";
  /** @type {Code} */
  const { name, network, line } = await call("POST", "code", { body: text });
  theirCard.value = line;
  return `This is the card of ${name}, of the network ${network}. Press Add friend if you want it as one.`;
}

/**
 * Prepares the section, with the split for a name and the card from a link, unless those are "".
 * @param {string} to
 * @param {string} card
 */
export function openFriends(to, card) {
  attempt("give", refreshCard);
  if (card) attempt("add", () => takeCard(card)).then(() => part("add").scrollIntoView());
  else document.querySelector("#invitations .actions button")?.scrollIntoView({ block: "center" });
  if (to) {
    attempt("route", () => askRoute(to));
    part("route").scrollIntoView();
  }
}

onSubmit("route", () => askRoute(parseName(routeName.value).replace(/.*@/, "")));

onSubmit("add", async () => {
  /** @type {{ name: string, address?: string }} */
  const { name, address: theirs } = await call("POST", "friends", { body: theirCard.value });
  theirCard.value = "";
  attempt("friend-list", () => {});
  if (!theirs && !address.value)
    return `${name} is now a friend, but neither card has an address, so no link can come up. Fill in yours below, and give them the new card.`;
  return `${name} is now a friend. The link comes up once they have added your card too.`;
});

offerScan("add", takeCard);

address.addEventListener("change", () => attempt("give", () => refreshCard("PUT")));

onSubmit("give", async () => {
  if (!ownCard.value) await refreshCard();
  return copy(ownCard);
});
