// A browser whose token is from before the node's lost disk is told why it is refused, and the owner's can sign in again.

/** @import { Status } from "../types.js" */
import { call, chooseToken, dormancy, dropToken, isPerson } from "./api.js";
import { readBackup, sealSeconds } from "./backups.js";
import { find, make, onSubmit, part, warn } from "./dom.js";

dormancy.addEventListener("refused", () => {
  const why = "This node has lost its disk, and cannot tell whether this browser is still allowed in until all its friends have answered.";
  if (isPerson()) return warn("dormant", `${why} Ask the node's owner for a new link, which works at once.`);
  warn("dormant", why, make("a", { href: "#/node" }, "Sign in again"));
  part("sign-in").hidden = false;
});

/** Follows any sign that the token works. */
export function wake() {
  warn("dormant", "");
  part("sign-in").hidden = true;
}

/** @param {Status} status */
export function showDormancy({ mail }) {
  if (!mail.closed) wake();
}

onSubmit("sign-in", async () => {
  const [text, passphrase] = [await readBackup("proof-file"), find("proof-passphrase", HTMLInputElement).value];
  const token = chooseToken();
  await call("POST", "sign-in", { body: JSON.stringify({ text, passphrase, token }), wait: sealSeconds });
  if (localStorage.getItem("token") !== token) dropToken();
});
