// Decides when a message has been read: once every part of it has rested on the screen.

const tickMs = 100;
/** Ticks are counted, and not time, since none comes while a question is open. */
const restTicks = 7;
/** A message's text is cut into tiles of this many pixels each way, which are numbered row by row. */
const tile = 20;

/**
 * @typedef {object} Progress
 * @property {number} rows
 * @property {number} columns
 * @property {Set<number>} rested
 * @property {Map<number, number>} resting for how many ticks each tile that is on the screen has been
 */

/** @type {Map<string, Progress>} by id */
const progress = new Map();

/**
 * Returns the tiles of a message's bubble that can be seen. A pinch or a keyboard leaves only a part of the page on the screen.
 * None counts while something else, such as an enlarged photo, lies over them.
 * @param {Element} bubble
 * @param {Element} scroller
 */
function tilesInView(bubble, scroller) {
  const view = scroller.getBoundingClientRect();
  const body = bubble.querySelector(".body")?.getBoundingClientRect() ?? new DOMRect();
  const { offsetTop = 0, offsetLeft = 0, height = innerHeight, width = innerWidth } = visualViewport ?? {};
  const [rows, columns] = [Math.ceil(body.height / tile), Math.ceil(body.width / tile)];
  const down = between(Math.max(view.top, offsetTop) - body.top, Math.min(view.bottom, offsetTop + height) - body.top, body.height);
  const across = between(Math.max(view.left, offsetLeft) - body.left, Math.min(view.right, offsetLeft + width) - body.left, body.width);
  const onTop = (/** @type {number} */ row, /** @type {number} */ column) =>
    bubble.contains(document.elementFromPoint(body.left + middleOf(column, body.width), body.top + middleOf(row, body.height)));
  const covered = !endsOf(down).every((row) => endsOf(across).every((column) => onTop(row, column)));
  return { rows, columns, shown: covered ? [] : down.flatMap((row) => across.map((column) => row * columns + column)) };
}

/** @type {(index: number, length: number) => number} of a tile along one side, where the last may be short */
const middleOf = (index, length) => (index * tile + Math.min(length, (index + 1) * tile)) / 2;

const endsOf = (/** @type {number[]} */ tiles) => [...tiles.slice(0, 1), ...tiles.slice(-1)];

/**
 * Returns the tiles along one side that lie between two points, give or take a pixel.
 * @param {number} from
 * @param {number} to
 * @param {number} length of the side
 */
function between(from, to, length) {
  const first = Math.max(0, Math.ceil((from - 1) / tile));
  const end = to + 1 >= length ? Math.ceil(length / tile) : Math.floor((to + 1) / tile);
  return Array.from({ length: end - first }, (_, i) => first + i);
}

/**
 * @param {Element} bubble
 * @param {Element} scroller
 */
export function whollyInView(bubble, scroller) {
  const { rows, columns, shown } = tilesInView(bubble, scroller);
  return shown.length > 0 && shown.length === rows * columns;
}

/**
 * Returns how many pixels of a message have been read, from its top to the first part that has not.
 * @param {string} id
 */
export function readSoFar(id) {
  const { rested, columns = 1 } = progress.get(id) ?? {};
  let first = 0;
  while (rested?.has(first)) first++;
  return first && tile * Math.floor(first / columns);
}

/**
 * Watches for as long as the page is open.
 * @param {Element} scroller
 * @param {() => HTMLElement[]} unread gives the bubbles to watch, each with its id in data-id
 * @param {(ids: Set<string>) => void} looked is called at each tick, with the messages that are now read
 */
export function watchReading(scroller, unread, looked) {
  setInterval(() => {
    const before = new Map(progress);
    progress.clear();
    const read = new Set();
    for (const bubble of unread()) {
      const id = bubble.dataset.id ?? "";
      const { rows, columns, shown } = tilesInView(bubble, scroller);
      const old = before.get(id);
      const same = old?.rows === rows && old.columns === columns ? old : undefined; // or the lines are broken anew
      const rested = same?.rested ?? new Set();
      const resting = new Map((document.hidden ? [] : shown).map((each) => [each, (same?.resting.get(each) ?? 0) + 1]));
      for (const [each, ticks] of resting) if (ticks >= restTicks) rested.add(each);
      if (rested.size > 0 && rested.size === rows * columns) read.add(id);
      else progress.set(id, { rows, columns, rested, resting });
    }
    looked(read);
  }, tickMs);
}
