// Hides the controls whose calls the node would refuse, as it does the owner's on the Wi-Fi.

import { call, Refusal } from "./api.js";

/** By right, a call that needs it and changes nothing, until the node has answered that. */
const probes = new Map([
  ["admin", "people"],
  ["friends", "card"],
]);

export async function learnRights() {
  for (const [right, path] of probes) {
    const refused = await call("GET", path).then(
      () => false,
      (error) => (error instanceof Refusal ? error.status === 403 : Promise.reject(error)),
    );
    document.body.classList.toggle(`lacks-${right}`, refused);
    probes.delete(right);
  }
}
