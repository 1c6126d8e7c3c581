// Keeping a name's mail from ringing.

import { call } from "./api.js";
import { book, mutedBy } from "./book.js";
import { attempt, button, make, part, update } from "./dom.js";

let peer = "";

/** @param {string} name */
const unmute = (name) => call("DELETE", `muted/${name}`);

/** @param {string} name */
function row(name) {
  const action = button("Unmute", name, () => attempt("muted", () => unmute(name)));
  action.ariaLabel = `Unmute ${name}`;
  return make("li", {}, make("span", {}, name), action);
}

/** @param {string} open the conversation that is, or "" */
export function showMuting(open) {
  peer = open;
  const muted = mutedBy(peer) ?? "";
  const undo = button("Unmute", muted, () => attempt("compose", () => unmute(muted)));
  update(part("peer-muted"), make("span", {}, `Mail from ${muted} does not ring, even if it is urgent.`), undo);
  [part("mute").hidden, part("peer-muted").hidden] = [!!muted, !muted];
  part("muted").hidden = book.muted.length === 0;
  update(part("muted-names"), ...book.muted.map(row));
}

part("mute").addEventListener("click", () =>
  attempt("compose", () => {
    const cost = "Its mail still arrives and is counted. But it makes no sound and has no red bar, even if it is urgent or asks for help.";
    return confirm(`Mute ${peer}, on every device?\n\n${cost}`) && call("PUT", `muted/${peer}`);
  }),
);
