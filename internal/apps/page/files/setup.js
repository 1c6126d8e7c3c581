// Setting up a node that has not joined a network, and passing on a code that was opened at the wrong node.

/** @import { Code } from "../types.js" */
import { call, chooseToken, Refusal, signedIn, signIn, sleep } from "./api.js";
import { readBackup, sealSeconds } from "./backups.js";
import { copy, linkedHere, offerScan, showCode } from "./codes.js";
import { attempt, find, onSubmit, part } from "./dom.js";
import { doubleTapMs } from "./taps.js";

const startSeconds = 30;
const nameInput = find("own-name", HTMLInputElement);
const request = find("own-request", HTMLTextAreaElement);
const certificate = find("certificate", HTMLTextAreaElement);
const passed = find("passed", HTMLTextAreaElement);

const isSecure = location.protocol === "https:";

export const inSetup = () => localStorage.getItem("setup") !== null;

/**
 * @param {string} method
 * @param {string} path
 * @param {{ body?: string, code?: string | null, wait?: number }} options
 * @returns {Promise<Code>}
 */
const ask = (method, path, { body, wait, code = localStorage.getItem("setup") } = {}) =>
  call(method, `setup${path}`, { body, wait, headers: { Authorization: `Bearer ${code}` } });

/** @param {unknown} error */
const isWrongSecret = (error) => error instanceof Refusal && error.status === 401;

/**
 * Remembers the code in a link from "voltmesh setup", if the node takes it.
 * @param {string} link
 */
export async function claim(link) {
  const code = link
    .replace(/.*#setup=/s, "")
    .replace(/\W/g, "")
    .toUpperCase();
  try {
    await ask("GET", "", { code });
    localStorage.setItem("setup", code);
  } catch (error) {
    if (!isWrongSecret(error)) throw error;
    if (!signedIn()) throw new Error("this link is wrong, or the node has been set up with it already");
  }
}

/** Goes on with the token that this browser chose, once the node has joined. */
async function enter() {
  for (const end = Date.now() + 1000 * startSeconds; ; await sleep(0.3)) {
    try {
      await signIn(localStorage.getItem("chosen") ?? "");
      break;
    } catch (error) {
      if (!(error instanceof Refusal) && !(error instanceof Error && error.cause)) break; // somebody else has finished it
      if (Date.now() > end) throw new Error("the node has joined, but has not started yet: look at its log, and then reload this page");
    }
  }
  localStorage.removeItem("setup");
  localStorage.removeItem("chosen");
  history.replaceState(null, "", "#/friends");
  location.reload();
}

async function refresh() {
  const own = await ask("GET", linkedHere).catch((error) => (isWrongSecret(error) ? enter() : Promise.reject(error)));
  if (!own?.name) return;
  [nameInput.value, request.value] = [own.name, own.line];
  await showCode("request-code", own.rows);
  part("ask").hidden = part("join").hidden = false;
}

/** @param {string} text */
async function takeCertificate(text) {
  certificate.value = text;
  const { name, network } = await ask("POST", "/check", { body: JSON.stringify({ text }) });
  return `This makes the node ${name} of the network ${network}, for good. If that is your network, press Join.`;
}

/** @param {string} linked a certificate, or "" */
export async function openSetup(linked) {
  part("plain-setup").hidden = isSecure;
  part("secure-setup").setAttribute("href", `https://${location.host}/#setup=${localStorage.getItem("setup")}`);
  await attempt("naming", refresh);
  if (!linked) return;
  await attempt("join", () => takeCertificate(linked));
  part("join").scrollIntoView();
}

onSubmit("naming", async () => {
  if (/^\.+$/.test(nameInput.value)) throw new Error("a name has only letters, digits and hyphens"); // no path can hold it
  await ask("PUT", `/name/${encodeURIComponent(nameInput.value)}`);
  await refresh();
  part("ask").scrollIntoView();
});

onSubmit("ask", () => copy(request));

offerScan("join", takeCertificate);
certificate.addEventListener("paste", () => setTimeout(() => attempt("join", () => takeCertificate(certificate.value))));

let joined = false;

// "Go on" takes the place of "Join", and the second half of a double tap must not skip the backup.
onSubmit("join", async () => {
  if (joined) return enter();
  const button = find("go-on", HTMLButtonElement);
  button.disabled = true;
  return join().finally(() => setTimeout(() => (button.disabled = false), joined ? doubleTapMs : 0));
});

/**
 * Makes the call that ends the setup. It gives null if that has ended already, as when an answer was lost.
 * @param {string} path
 * @param {string} text
 * @param {string} passphrase
 */
function finish(path, text, passphrase) {
  const body = JSON.stringify({ text, token: chooseToken(), passphrase });
  return ask("POST", path, { body, wait: sealSeconds }).catch((error) => (isWrongSecret(error) ? null : Promise.reject(error)));
}

onSubmit("restore", async () => {
  if (!isSecure) throw new Error("a backup holds the node's key, so go on with https first");
  const [text, passphrase] = [await readBackup("backup-file"), find("old-passphrase", HTMLInputElement).value];
  try {
    await finish("/restore", text, passphrase);
  } catch (error) {
    if (!(error instanceof Refusal && error.code === "has_key")) throw error;
    if (!confirm("You have named this node. Drop that name and its request, and restore the backup instead?")) return;
    await ask("DELETE", "");
    await finish("/restore", text, passphrase);
  }
  return enter();
});

async function join() {
  const passphrase = find("passphrase", HTMLInputElement).value;
  const later = isSecure ? "You can make one later, under “This node”." : "Without https, this page can never make one.";
  if (!passphrase && !confirm(`Join with no backup? ${later}`)) return;
  const backup = await finish("/join", certificate.value, passphrase);
  if (!passphrase) return enter();
  [joined, part("go-on").textContent] = [true, "Go on"];
  if (!backup) throw new Error("the node has joined, but its backup was lost on the way: go on, and make another under “This node”");
  const href = URL.createObjectURL(new Blob([backup.line], { type: "application/octet-stream" }));
  Object.assign(part("backup"), { href, download: `${backup.name}.backup`, hidden: false }).click();
  return `The node has joined. Check that you have the file ${backup.name}.backup, and write the passphrase down.`;
}

const purposes = new Map([
  ["request", "This is a new node's request. Copy it, and send it to whoever gives out your network's names."],
  ["certificate", "This is a certificate. Open it on the page of the new node that asked for it, or copy it there."],
  ["card", "This is a friend's card. Open it on your own node's page, or copy it there."],
]);

/** @param {string} line */
export function openPassing(line) {
  const kind = line.split("-")[1] ?? "";
  [passed.value, part("purpose").textContent, part("onward").hidden] = [line, purposes.get(kind) ?? "", kind === "request"];
}

onSubmit("pass", () => copy(passed));

/** @param {string} typed */
function parseAddress(typed) {
  try {
    return new URL(/^https?:\/\//i.test(typed) ? typed : `https://${typed}`);
  } catch (cause) {
    throw new Error("this is no address: write it as 192.168.1.1:7119, or as [fd00::1]:7119", { cause });
  }
}

onSubmit("onward", () => {
  const typed = find("own-page", HTMLInputElement).value.trim();
  const page = parseAddress(typed);
  if (!typed.includes("://")) {
    page.port ||= "7119";
    if (["localhost", "127.0.0.1", "[::1]"].includes(page.hostname)) page.protocol = "http:"; // the owner's own port has no TLS
  }
  page.hash = passed.value;
  location.assign(page);
});
