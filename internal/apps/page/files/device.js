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

/** @param {string} link that has come by the address bar, and was good */
export const noteLink = (link) => localStorage.setItem(recordOf(link), "opened");

/** @param {string} link */
export const wasSignedOut = (link) => localStorage.getItem(recordOf(link)) === "signed out";

/** Asks before dropping a token that a browser made while it set the node up, since it may be the only copy. */
export const mayDropToken = () =>
  !/^\d+(-\d+){4}$/.test(localStorage.getItem("token") ?? "") ||
  confirm("Sign the owner out? This browser may have the only link to this node. To keep it, first press Copy link under This node.");

onSubmit("lock", () => {
  if (!mayDropToken()) return;
  if (drafts().some(({ confirmed }) => !confirmed) && !confirm("Sign out, and drop the messages that are not sent yet?")) return;
  for (const { key } of drafts()) forget(key);
  const record = recordOf(localStorage.getItem("token") ?? "");
  if (localStorage.getItem(record)) localStorage.setItem(record, "signed out");
  // The drafts that are left are other people's, and go when those come back.
  for (const name of Object.keys(localStorage)) if (!/^(draft|link) /.test(name)) localStorage.removeItem(name);
  location.reload();
});
