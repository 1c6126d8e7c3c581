// Photos: making one fit a message, and showing what is not text.

/** @import { Entry } from "../types.js" */
import { button, find, make, part, update } from "./dom.js";

const mostBytes = 60_000;
const longestSide = 1280;

/** No other type is shown, since some can hold a script. */
const shown = ["image/jpeg", "image/png", "image/webp"];

/** @param {{ type?: string }} message */
const typeOf = ({ type = "" }) => type.replace(/;.*/, "").trim().toLowerCase();

/** @param {{ type?: string }} message */
export const isPhoto = (message) => shown.includes(typeOf(message));

/** @param {{ type?: string }} message */
export const isFile = (message) => !["", "text/plain"].includes(typeOf(message));

/** @param {string} base64 */
export const bytesOf = (base64) => Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0));

/**
 * Draws a picture anew, which drops its location and all else but its pixels.
 * @param {Blob} file
 * @returns {Promise<string>} a JPEG in base64
 */
export async function shrink(file) {
  const picture = await createImageBitmap(file).catch(() => Promise.reject(new Error("this browser cannot read that file as a picture")));
  const canvas = document.createElement("canvas");
  for (let scale = Math.min(1, longestSide / Math.max(picture.width, picture.height)); ; scale *= 0.8) {
    [canvas.width, canvas.height] = [Math.ceil(picture.width * scale), Math.ceil(picture.height * scale)];
    const pen = canvas.getContext("2d");
    if (!pen) throw new Error("this browser cannot draw the picture");
    [pen.fillStyle, pen.imageSmoothingQuality] = ["white", "high"];
    pen.fillRect(0, 0, canvas.width, canvas.height);
    pen.drawImage(picture, 0, 0, canvas.width, canvas.height);
    const base64 = canvas.toDataURL("image/jpeg", 0.6).replace(/.*,/, "");
    if (base64.length * 0.75 <= mostBytes) return base64;
  }
}

/** @type {WeakMap<Entry, string>} */
const addresses = new WeakMap();
const forgotten = new FinalizationRegistry(URL.revokeObjectURL.bind(URL));

/** @type {WeakSet<Entry>} */
const broken = new WeakSet();

const viewer = find("viewer", HTMLDialogElement);

/**
 * The viewer is not modal, so that bulletins and the red bar stay in sight. It has a step in the history, so that Back closes it.
 * @param {Element} picture
 */
function enlarge(picture) {
  update(part("enlarged"), picture.cloneNode());
  if (!history.state?.viewer) history.pushState({ ...history.state, viewer: true }, ""); // the step stays its user's
  viewer.show();
  part("messages").inert = true;
}

function closeViewer() {
  part("messages").inert = false;
  viewer.close();
}

/** @param {Event} event */
function goBack(event) {
  event.preventDefault();
  if (history.state?.viewer) history.back();
  closeViewer();
}

viewer.addEventListener("submit", goBack);
addEventListener("keydown", (event) => event.key === "Escape" && viewer.open && goBack(event));
addEventListener("popstate", closeViewer); // a link of the page fires it too

/**
 * @param {Entry} message
 * @param {string} src
 */
function thumbnail(message, src) {
  const excuse = make("i", {}, "A photo that cannot be shown");
  if (broken.has(message)) return excuse;
  const picture = make("img", { src, alt: "Photo" });
  const made = Object.assign(
    button("", message.id, () => enlarge(picture), "thumbnail"),
    { ariaLabel: "Enlarge" },
  );
  picture.addEventListener("error", () => {
    broken.add(message);
    made.replaceWith(excuse);
  });
  made.append(picture);
  return made;
}

/**
 * Returns a photo, or a link that saves any other body. Neither has a type that a browser would open as a page.
 * @param {Entry} message
 */
export function attachment(message) {
  let address = addresses.get(message);
  if (!address) {
    address = URL.createObjectURL(
      new Blob([bytesOf(message.body ?? "")], { type: isPhoto(message) ? typeOf(message) : "application/octet-stream" }),
    );
    addresses.set(message, address);
    forgotten.register(message, address);
  }
  return isPhoto(message) ? thumbnail(message, address) : make("a", { href: address, download: `${message.id}.bin` }, "Download");
}
