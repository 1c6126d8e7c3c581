// Drops taps that land on something that the finger was not aimed at, because the page has moved.

export const doubleTapMs = 1000;
const fingerPixels = 40;

/** These move with the mail, and act without a question. */
const hasty = "#bubbles button, #bulletins button";

/** @type {(event: Event, selector: string) => Element | null} */
const hit = ({ target }, selector) => (target instanceof Element ? target.closest(selector) : null);

/**
 * Names the hasty button of an event. One that is drawn anew keeps its name.
 * @param {Event} event
 */
function aimOf(event) {
  const button = hit(event, hasty);
  return button && `${button.getAttribute("value")} ${button.textContent}`;
}

/** @type {string | null} what the finger came down on */
let aim = null;
/** @type {{ tap: MouseEvent, onLink: boolean } | undefined} */
let last;

/** @param {MouseEvent} tap */
function isStray(tap) {
  const repeats =
    last && tap.timeStamp - last.tap.timeStamp < doubleTapMs && Math.hypot(tap.x - last.tap.x, tap.y - last.tap.y) < fingerPixels;
  return hit(tap, hasty) ? repeats || aimOf(tap) !== aim : repeats && last?.onLink && !hit(tap, "a");
}

/**
 * A stray tap on a choice may be a call for help, so it is dropped unasked only if it repeats that very choice.
 * @param {MouseEvent} tap
 */
function isMeant(tap) {
  const choice = hit(tap, "button.choice");
  return choice && (!last || aimOf(tap) !== aimOf(last.tap)) && confirm(`Answer “${choice.textContent}”?`);
}

addEventListener("pointerdown", (touch) => (aim = aimOf(touch)), { capture: true });
addEventListener(
  "click",
  (tap) => {
    if (tap.detail === 0) return; // the keyboard
    if (isStray(tap) && !isMeant(tap)) {
      tap.preventDefault();
      tap.stopPropagation();
    } else last = { tap, onLink: hit(tap, "a") !== null };
  },
  { capture: true },
);
