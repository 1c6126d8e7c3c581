// Bounds the work of laying out a text, so that no message can freeze the page.

import { make } from "./dom.js";

const [mostLetters, mostLines] = [4000, 200];

/**
 * Returns as much of a text as is shown unasked.
 * @param {string} text
 */
export const startOf = (text) => text.slice(0, mostLetters).split("\n", mostLines).join("\n");

/**
 * Cuts very long words, which a browser would shape again for each line. No letter is added.
 * @param {string} text
 */
export function breakable(text) {
  const pieces = new DocumentFragment();
  for (const [i, piece] of text.split(/([^ \n]{200})/u).entries()) pieces.append(piece, ...(i % 2 ? [make("wbr", {})] : []));
  return pieces;
}
