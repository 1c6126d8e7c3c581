// What a browser that several people use keeps of each, and shows to the next.

import { isPerson, signedIn, thisNode, tokenIn } from "./api.js";
import { onSubmit } from "./dom.js";
import { drafts, forget } from "./drafts.js";

/** Whose page this is, if it is one person's. */
export const whose = () => (isPerson() ? thisNode() : "");

/** Marks this step of the tab's history as its user's, and wipes one that is another's. */
export function claimAddress() {
  const user = signedIn() ? whose() : undefined;
  const others = history.state && history.state.user !== user;
  history.replaceState(user === undefined ? null : { user }, "", others ? location.pathname : location.href);
}

/**
 * Names the record of a link that is in the browser's history. Its 32 bits are too few to give the token away.
 * @param {string} link
 */
const recordOf = (link) => `link ${[...tokenIn(link)].reduce((sum, letter) => (31 * sum + letter.charCodeAt(0)) | 0, 0)}`;

/**
 * The node itself refuses a ticket that comes again. A link that holds a token, as v0.6 printed them, only this browser can.
 * @param {string} link that has come by the address bar, and was good
 */
export function noteLink(link) {
  if (tokenIn(link) === localStorage.getItem("token")) localStorage.setItem(recordOf(link), "opened");
}

/**
 * Reports whether a link is the one by which the present user came, as from her bookmark.
 * @param {string} link
 */
export const isOwn = (link) =>
  signedIn() && link.startsWith("#token=") && ["token", "came by"].some((name) => tokenIn(link) === localStorage.getItem(name));

/**
 * Has this browser refuse the link of a token whose user has left.
 * @param {string | null} token
 */
export function barLink(token) {
  const record = recordOf(token ?? "");
  if (localStorage.getItem(record)) localStorage.setItem(record, "signed out");
}

/** Forgets the present user. The drafts that are left go when their writers come back. */
export function signOut() {
  barLink(localStorage.getItem("token"));
  for (const name of Object.keys(localStorage)) if (!/^(draft|link) /.test(name)) localStorage.removeItem(name);
}

/** @param {string} link */
export const wasSignedOut = (link) => localStorage.getItem(recordOf(link)) === "signed out";

/** Asks before dropping a token that a browser made while it set the node up, since it may be the only copy. */
export const mayDropToken = () =>
  !/^\d+(-\d+){4}$/.test(localStorage.getItem("token") ?? "") ||
  confirm("Sign the owner out? This browser may have the only token for this node. To keep it, first press Copy token under This node.");

onSubmit("lock", () => {
  if (!mayDropToken()) return;
  if (drafts().some(({ confirmed }) => !confirmed) && !confirm("Sign out, and drop the messages that are not sent yet?")) return;
  for (const { key } of drafts()) forget(key);
  signOut();
  location.reload();
});
