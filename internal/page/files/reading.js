// Decides when a message has been read: once its beginning and its end have each rested on the screen.

const tickMs = 100;
/** Ticks are counted, and not time, since none comes while a question is open. */
const restTicks = 7;

/** @type {Map<string, { beginning: number, end: number }>} by id, how many ticks each has rested */
const rests = new Map();

/**
 * Says which ends of a message's bubble can be seen.
 * @param {Element} bubble
 * @param {Element} scroller
 */
export function inView(bubble, scroller) {
  const view = scroller.getBoundingClientRect();
  const body = bubble.querySelector(".body")?.getBoundingClientRect() ?? new DOMRect();
  const line = Math.min(20, body.height);
  const shows = (/** @type {number} */ top) => line > 0 && top >= view.top - 1 && top + line <= Math.min(view.bottom, innerHeight) + 1;
  return { beginning: shows(body.top), end: shows(body.bottom - line) };
}

/**
 * Watches for as long as the page is open.
 * @param {Element} scroller
 * @param {() => HTMLElement[]} unread gives the bubbles to watch, each with its id in data-id
 * @param {(ids: Set<string>) => void} looked is called at each tick, with the messages that are now read
 */
export function watchReading(scroller, unread, looked) {
  setInterval(() => {
    const before = new Map(rests);
    rests.clear();
    const read = new Set();
    for (const bubble of unread()) {
      const id = bubble.dataset.id ?? "";
      const [rest, shown] = [before.get(id) ?? { beginning: 0, end: 0 }, inView(bubble, scroller)];
      for (const side of /** @type {const} */ (["beginning", "end"])) {
        if (rest[side] < restTicks) rest[side] = shown[side] && !document.hidden ? rest[side] + 1 : 0;
      }
      if (Math.min(rest.beginning, rest.end) === restTicks) read.add(id);
      else rests.set(id, rest);
    }
    looked(read);
  }, tickMs);
}
