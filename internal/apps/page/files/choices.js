// Which choice of a question a text means. The tally's choice.go has the same rules, and both are tested with its choices.json.

/** These signs may stand around the first choice. Any other, such as "?" or a cross, may take it back. */
const reassuring = `.,!¡。、।۔،'"*_()👍👌🙏💪✅✔✓☑❤♥💚💙🙂😊☺😀😃😄😁🤗🎉🏻🏼🏽🏾🏿`;

/**
 * Is the same for a text in any letter case and width, and with the quotes that keyboards put in.
 * @param {string} text
 */
export const caseless = (text) =>
  text
    .normalize("NFKD")
    .toUpperCase()
    .toLowerCase()
    .replaceAll("i\u0307", "i")
    .replaceAll("\ufe0f", "")
    .replace(/[‘’]/g, "'")
    .replace(/[“”]/g, '"');

const isWordy = (/** @type {string} */ sign) => /[\p{L}\p{M}\p{N}]/u.test(sign);
const isDigit = (sign = "") => /\p{N}/u.test(sign);
const isSpace = (/** @type {string} */ sign) => /\s/.test(sign);

/** Keeps the signs that tell apart choices with no letters, or with the same. */
const isTelling = (/** @type {string} */ sign) => !/[\s.,!\p{Emoji_Modifier}]/u.test(sign);

/**
 * Drops the other characters of a text, but for one that belongs to a number: 1.5 is not 15.
 * @type {(keep: (sign: string) => boolean, text: string) => string}
 */
const only = (keep, text) =>
  [...text].filter((sign, i, all) => keep(sign) || (isDigit(all[i + 1]) && (!isSpace(sign) || isDigit(all[i - 1])))).join("");

/**
 * Reports whether a text adds no doubt to the first choice, which means that all is well. Inside the text even a comma
 * may: "No, help needed!" is not "No help needed".
 * @param {string} choice
 * @param {string} text
 */
function reassures(choice, text) {
  const signs = [...text];
  const counts = (/** @type {string} */ sign) => !isSpace(sign) && !reassuring.includes(sign);
  const inside = signs.slice(Math.max(0, signs.findIndex(counts)), signs.findLastIndex(counts) + 1);
  return inside.every((sign) => isWordy(sign) || ` '${choice}`.includes(sign));
}

const longestAnswer = 192;

/**
 * @param {{ ask?: string[] }} question
 * @param {string} typed
 */
export function choiceIn({ ask = [] }, typed) {
  if (ask.length === 0 || typed.trim().length > longestAnswer) return undefined;
  const text = caseless(typed.trim());
  const same = ask.find((choice) => choice === typed.trim()) ?? ask.find((choice) => caseless(choice) === text);
  if (same) return same;
  for (const keep of [isTelling, isWordy]) {
    const rest = only(keep, text);
    const [match, rival] = ask.filter((choice) => rest && rest === only(keep, caseless(choice)));
    if (match && !rival && (match !== ask[0] || reassures(caseless(match), text))) return match;
  }
  return undefined;
}
