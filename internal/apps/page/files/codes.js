// QR codes: showing those that the node has drawn, and reading them from a camera or a picture.

import { sleep } from "./api.js";
import { attempt, button, make, part } from "./dom.js";

const pixelsPerModule = 8;
/** The decoder takes no larger picture. */
const longestSide = 4096;

/** Is the query that makes a code a link to this page, unless only this machine could follow that. */
export const linkedHere = /^(localhost|127\..*|\[::1\])$/.test(location.hostname)
  ? ""
  : `?page=${encodeURIComponent(location.origin + location.pathname)}`;

/**
 * @param {number} width
 * @param {number} height
 */
function whiteSheet(width, height) {
  const pen = Object.assign(document.createElement("canvas"), { width, height }).getContext("2d");
  if (!pen) throw new Error("this browser cannot draw");
  pen.fillStyle = "white";
  pen.fillRect(0, 0, width, height);
  return pen;
}

/**
 * Shows a code as a picture, which a phone can save or share.
 * @param {string} id
 * @param {string[]} rows
 */
export async function showCode(id, rows) {
  const pen = whiteSheet(rows.length * pixelsPerModule, rows.length * pixelsPerModule);
  pen.scale(pixelsPerModule, pixelsPerModule);
  pen.fillStyle = "black";
  for (const [y, row] of rows.entries()) for (const [x, module] of [...row].entries()) if (module === "1") pen.fillRect(x, y, 1, 1);
  const picture = await new Promise((made) => pen.canvas.toBlob(made));
  URL.revokeObjectURL(part(id).querySelector("img")?.src ?? "");
  part(id).replaceChildren(make("img", { src: URL.createObjectURL(picture), alt: "A QR code of the text below" }));
}

/**
 * Returns the text of the code in a picture, or "".
 * @param {Blob | HTMLVideoElement} source
 */
async function readCode(source) {
  const { default: decode } = await import("./qr-decode.js");
  const picture = await createImageBitmap(source).catch(() => Promise.reject(new Error("this browser cannot read that as a picture")));
  const scale = Math.min(1, longestSide / Math.max(picture.width, picture.height));
  const [width, height] = [Math.floor(picture.width * scale) || 1, Math.floor(picture.height * scale) || 1];
  const pen = whiteSheet(width, height);
  pen.drawImage(picture, 0, 0, width, height);
  picture.close();
  try {
    return String(decode(pen.getImageData(0, 0, width, height), source instanceof Blob ? { effort: Infinity, timeLimit: 5000 } : {}));
  } catch {
    return "";
  }
}

/**
 * Gives a form its buttons for reading a code.
 * @param {string} id of the form
 * @param {(text: string) => unknown} take
 */
export function offerScan(id, take) {
  const file = Object.assign(document.createElement("input"), { type: "file", accept: "image/*", hidden: true });
  const video = Object.assign(document.createElement("video"), { playsInline: true, muted: true, hidden: true });
  const camera = button("Use the camera", "", () => attempt(id, film));

  /** @param {boolean} fresh */
  function pick(fresh) {
    if (fresh) file.setAttribute("capture", "environment");
    else file.removeAttribute("capture");
    file.click();
  }

  async function film() {
    // On plain HTTP a page gets no live camera, but it can still ask for a photo.
    if (!navigator.mediaDevices) return pick(true);
    video.hidden = !video.hidden;
    if (video.hidden) return;
    let stream;
    try {
      stream = await navigator.mediaDevices
        .getUserMedia({ video: { facingMode: "environment", width: 1920 } })
        .catch(() => Promise.reject(new Error("the camera cannot be used, so choose a picture instead")));
      [video.srcObject, camera.textContent] = [stream, "Stop the camera"];
      await video.play();
      for (; video.offsetParent; await sleep(0.1)) {
        const text = await readCode(video);
        if (text) return take(text);
      }
    } finally {
      for (const track of stream?.getTracks() ?? []) track.stop();
      [video.hidden, camera.textContent] = [true, "Use the camera"];
    }
  }

  file.addEventListener("change", () =>
    attempt(id, async () => {
      const picture = file.files?.[0];
      file.value = "";
      if (!picture) return;
      const text = await readCode(picture);
      if (!text) throw new Error("no code was found in that picture: try again, with all of the code in view and sharp");
      return take(text);
    }),
  );
  const choose = button("Choose a picture", "", () => pick(false));
  part(id)
    .querySelector("label")
    ?.before(make("div", { class: "actions" }, camera, choose, file), video);
}

/** @param {HTMLTextAreaElement} area */
export function copy(area) {
  area.select();
  // navigator.clipboard does not exist on plain HTTP, which is how a phone reaches a node.
  return document.execCommand("copy") ? "Copied." : "It is selected: copy it now.";
}
