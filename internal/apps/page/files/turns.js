// A browser opens only six connections to a node, so of its hidden tabs only one waits for bulletins.

import { newKey } from "./drafts.js";

const [record, tab] = ["waiting tab", newKey()];
const spareSeconds = 15;

/** @returns {{ tab?: string, until?: number }} */
const holder = () => JSON.parse(localStorage.getItem(record) ?? "{}");

/**
 * Reports whether this tab may hold a connection for so long.
 * @param {number} seconds
 */
export function takeTurn(seconds) {
  if (!document.hidden) return true;
  const [{ tab: other, until = 0 }, now] = [holder(), Date.now()];
  const end = now + 1000 * (seconds + spareSeconds);
  if (other !== tab && now < until && until <= end) return false;
  try {
    localStorage.setItem(record, JSON.stringify({ tab, until: end }));
  } catch {
    // A browser that is full of drafts must still hear of bulletins.
  }
  return true;
}

/**
 * Sleeps, but not past the end of another tab's turn, since a browser may allow a hidden tab only one timer a minute.
 * @param {number} seconds
 */
export function awaitTurn(seconds) {
  const over = new AbortController();
  return new Promise((wake) => {
    setTimeout(wake, 1000 * seconds);
    addEventListener("storage", ({ key }) => key === record && wake(0), { signal: over.signal });
  }).then(() => over.abort());
}

addEventListener("pagehide", () => holder().tab === tab && localStorage.removeItem(record));
