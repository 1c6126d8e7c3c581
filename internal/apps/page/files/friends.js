// Friends and their links, the split of mail between them, and swapping cards.

/** @import { Link, Split } from "../types.js" */
import { call, parseName } from "./api.js";
import { attempt, button, count, explain, find, make, onSubmit, part, update } from "./dom.js";

// A link that is past one of these is called weak, slow or busy.
const weakLoss = 0.1;
const slowMs = 250;
const busyPackets = 32;

const address = find("address", HTMLInputElement);
const ownCard = find("own-card", HTMLTextAreaElement);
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
  if (!confirm(`Remove ${name}? The two nodes then no longer link, and you need its card to add it again.`)) return "";
  await call("DELETE", `friends/${name}`);
  return `${name} is no longer a friend. Make a new backup of this node.`;
}

/** @param {Link[]} links */
export function showLinks(links) {
  const rows = links.map((link) => {
    const [tone, word, details] = health(link);
    const remove = button("Remove", link.name, () => attempt("friend-list", () => removeFriend(link.name)), "plain danger");
    remove.ariaLabel = `Remove ${link.name}`;
    return make("li", {}, make("b", {}, link.name), make("b", { class: tone }, word), make("span", { class: "quiet" }, details), remove);
  });
  update(part("links"), ...(rows.length > 0 ? rows : [make("li", {}, make("span", {}, "No friends yet. Swap cards below."))]));
}

let routeTo = "";

/** Shows the split for the name that was asked about, as it is now. */
export async function refreshRoute() {
  const to = routeTo;
  if (!to) return;
  /** @type {Split} */
  const { shares } = await call("GET", `split/${to}`);
  if (to !== routeTo) return;
  const none =
    to === part("name").textContent ? "That is this node." : `No way to ${to} is known now. It is off, cut off, or spelt otherwise.`;
  update(part("route-note"), shares.length > 0 ? `Messages to ${to} would now leave by:` : none);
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
  [routeTo, routeName.value] = [to, to];
  update(part("route-note"), `Looking for ${to}…`);
  update(part("shares"));
  return refreshRoute();
}

async function refreshCard() {
  const asked = address.value;
  ownCard.value = "";
  /** @type {{ card: string, address: string }} */
  const answer = await call("GET", `card?address=${encodeURIComponent(asked)}`);
  if (asked === address.value) [ownCard.value, address.value] = [answer.card, answer.address];
}

/**
 * Prepares the section, with the split for a name unless that is "".
 * @param {string} to
 */
export function openFriends(to) {
  attempt("give", refreshCard);
  if (to) {
    attempt("route", () => askRoute(to));
    part("route").scrollIntoView();
  }
}

onSubmit("route", () => askRoute(parseName(routeName.value)));

onSubmit("add", async () => {
  const card = find("their-card", HTMLTextAreaElement);
  /** @type {{ name: string }} */
  const { name } = await call("POST", "friends", { body: card.value });
  card.value = "";
  return `${name} is now a friend. The link comes up once they have added your card too.`;
});

address.addEventListener("change", () => attempt("give", refreshCard));

onSubmit("give", async () => {
  if (!ownCard.value) await refreshCard();
  ownCard.select();
  // navigator.clipboard does not exist on plain HTTP, which is how a phone reaches a node.
  return document.execCommand("copy") ? "Copied." : "The card is selected: copy it now.";
});
