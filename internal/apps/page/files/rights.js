// Hides the controls whose calls the node would refuse, as it does the owner's on the Wi-Fi.

import { call, Refusal, sleep } from "./api.js";

/**
 * @param {string} right
 * @param {string} path of a call that needs it, and changes nothing
 */
async function learn(right, path) {
  for (; ; await sleep(2)) {
    const error = await call("GET", path).then(
      () => undefined,
      (error) => error,
    );
    if (!error) return;
    if (error instanceof Refusal) return document.body.classList.toggle(`lacks-${right}`, error.status === 403);
  }
}

/** Nothing waits for this, since a bad disk can hang these calls while the status has a warning to show. */
export function learnRights() {
  learn("admin", "people");
  learn("friends", "card");
}

/** @param {string} right */
export const lacks = (right) => document.body.classList.contains(`lacks-${right}`);
