// Calls to the node. The token is in the storage of this origin and goes in a header, never in a cookie, so a
// browser adds it to no request that another site makes.

const answerSeconds = 15;

/** A Refusal is an answer that is no success. After any other error, the node may or may not have acted. */
export class Refusal extends Error {
  /**
   * @param {Response} response
   * @param {string} cause
   * @param {string} [code]
   */
  constructor(response, cause, code) {
    super(cause);
    this.code = code;
    this.status = response.status;
    this.retryAfter = Number(response.headers.get("Retry-After"));
  }
}

/** Counts this page's calls that may change the node's outgoing mail, and fires "change" when one begins. */
export const changes = Object.assign(new EventTarget(), { begun: 0, ended: 0 });

/** Fires "refused" when the node cannot yet tell whether this browser's token is in force. */
export const dormancy = new EventTarget();

/** A browser chooses a new token and keeps it before it tells the node, so that a lost answer cannot lock the owner out. */
export function chooseToken() {
  const token = localStorage.getItem("chosen") ?? crypto.getRandomValues(new Uint32Array(5)).join("-");
  localStorage.setItem("chosen", token);
  return token;
}

/** Follows the node's getting a new token, which may be the one that this browser has chosen. */
export function dropToken() {
  const chosen = localStorage.getItem("chosen");
  localStorage.removeItem("chosen");
  if (chosen) localStorage.setItem("token", chosen);
  else localStorage.removeItem("token");
  location.reload();
}

/** @typedef {{ body?: BodyInit, headers?: Record<string, string>, wait?: number }} Options wait is in seconds */

/**
 * @template T
 * @param {string} method
 * @param {string} path after /v1/
 * @param {Options} options
 * @returns {Promise<T>}
 */
export function call(method, path, options = {}) {
  if (method === "GET" || /^conversations\/.*\/read$/.test(path)) return request(method, path, options);
  changes.begun++;
  changes.dispatchEvent(new Event("change"));
  return request(method, path, options).finally(() => changes.ended++);
}

/**
 * @template T
 * @param {string} method
 * @param {string} path
 * @param {Options} options
 * @returns {Promise<T>}
 */
async function request(method, path, { body, headers, wait = 0 }) {
  const token = localStorage.getItem("token");
  let response;
  let answer;
  try {
    response = await fetch(`v1/${path}`, {
      method,
      body,
      headers: { Authorization: `Bearer ${token}`, ...headers },
      cache: "no-store",
      signal: AbortSignal.timeout(1000 * (wait + answerSeconds)),
    });
    const type = response.headers.get("Content-Type") ?? "";
    // Without that mark, a spreadsheet garbles accents.
    answer = type.startsWith("text/csv") ? new Blob(["\uFEFF", await response.blob()], { type }) : await response.json();
  } catch (cause) {
    throw new Error("the node does not answer", { cause });
  }
  if (response.status === 401 && !headers?.Authorization && token === localStorage.getItem("token")) dropToken();
  if (answer.dormant) {
    dormancy.dispatchEvent(new Event("refused"));
    throw new Refusal(response, "this browser signed in before the node lost its disk", "dormant");
  }
  // The node's own words for this name a terminal command. The top of the page says what to do here.
  if (answer.code === "catching_up") throw new Refusal(response, "the node is catching up from its friends");
  if (answer.code === "link_used")
    throw new Error("this link works only once, and has been used: scan or paste your token here, or get a new link");
  if (!response.ok) throw new Refusal(response, answer.error, answer.code);
  return answer;
}

/**
 * Makes a call that stops mail. If that fails, the error says that the mail goes on.
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
export const callToStop = (path, wait = 0) =>
  call("POST", path, { wait }).catch((cause) => {
    throw new Error(`it may not have been stopped, and can still arrive: ${cause.message}`, { cause });
  });

/** A node that is in reach says within this time whether a cancel came too late. */
export const cancelSeconds = 3;

/**
 * @param {string} id of a sent message
 * @returns {Promise<Pick<import("../types.js").Entry, "state" | "reason"> & { never_left?: boolean }>}
 */
export const cancel = (id, wait = 0) => callToStop(`sent/${encodeURIComponent(id)}/cancel?wait=${wait}s`, wait);

export const signedIn = () => localStorage.getItem("token") !== null;

/** @param {string} text a link, or a bare token */
export function tokenIn(text) {
  const inLink = text.split("#token=")[1];
  return (inLink === undefined ? text : decodeURIComponent(inLink)).trim();
}

/**
 * A ticket is what a link holds in place of a token, since the browser's history keeps links.
 * @param {string} token
 */
const isTicket = (token) => token.startsWith("once.");

/**
 * Trades a ticket for its token. The claim lets only this browser ask again, until it has signed in.
 * @param {string} ticket
 * @returns {Promise<string>}
 */
async function redeem(ticket) {
  const claim = localStorage.getItem("claim") ?? crypto.getRandomValues(new Uint32Array(8)).join("-");
  localStorage.setItem("claim", claim);
  const headers = { Authorization: `Bearer ${ticket}`, "Idempotency-Key": claim };
  try {
    return (await call("POST", "redeem", { headers })).token;
  } catch (error) {
    if (!(error instanceof Refusal && error.status === 503)) throw error;
    const remedy = "press Open in a moment, or scan or paste your token here, or get a new link";
    throw new Error(`the node cannot check this link until it has caught up: ${remedy}`, { cause: error });
  }
}

/**
 * Reports whether a link is a used one of the present token. It uses none up.
 * @param {string} link
 */
export async function isOwnUsedLink(link) {
  const [ticket, held] = [tokenIn(link), localStorage.getItem("token") ?? ""];
  const headers = { Authorization: `Bearer ${ticket}`, "Idempotency-Key": "nothing is traded", "Held-Token": held };
  return isTicket(ticket) && held !== "" && call("POST", "redeem", { headers }).then(Boolean, () => false);
}

/**
 * Remembers the token in a link from "voltmesh page", or a bare one. It asks the node first, so that a link from
 * elsewhere cannot replace a good token.
 * @param {string} text
 */
export async function signIn(text) {
  const given = tokenIn(text);
  let token = given;
  const wrong = new Error("this link does not open this node, or no longer does: ask for a new one");
  if (!/^[!-~]+$/.test(token)) throw wrong;
  try {
    if (isTicket(given)) token = await redeem(given);
    const headers = { Authorization: `Bearer ${token}` };
    await call("GET", "status", { headers }).then(noteNode, async (error) => {
      /** @type {import("../types.js").Me | undefined} */
      const me = error instanceof Refusal && error.status === 403 ? await call("GET", "me", { headers }) : undefined;
      if (!me?.person) throw error;
      noteNode({ name: `${me.person.id}@${me.node}`, network: me.network });
    });
  } catch (error) {
    throw error instanceof Refusal && error.status === 401 ? wrong : error;
  }
  localStorage.setItem("token", token);
  localStorage.setItem("came by", given);
  localStorage.removeItem("claim");
}

/** Says which node the token is for. One address can lead to several in turn, as through a tunnel. */
export const thisNode = () => localStorage.getItem("node") ?? undefined;

/** Reports whether the token is one person's. */
export const isPerson = () => thisNode()?.includes("@") ?? false;

/**
 * What one person has typed or read on a shared phone is not for the next.
 * @param {{ name: string, network: string }} status
 */
export function noteNode({ name, network }) {
  const node = `${name} of ${network}`;
  if (node !== thisNode() && (isPerson() || name.includes("@"))) {
    for (const key of Object.keys(localStorage)) if (key.startsWith("typed ") || key === "read bulletins") localStorage.removeItem(key);
  }
  localStorage.setItem("node", node);
}

/** @param {number} seconds */
export const sleep = (seconds) => new Promise((wake) => setTimeout(wake, 1000 * seconds));

/**
 * Reads a name as the node does.
 * @param {string} text
 */
export function parseName(text) {
  const name = text.trim().toLowerCase();
  if (!isName(name)) throw new Error("a name has up to 63 letters (a to z), digits and hyphens, and a person is written as ana@shelter-4");
  return name;
}

/** @param {string} text */
export const isName = (text) => /^([a-z0-9-]{1,63}@)?[a-z0-9-]{1,63}$/.test(text);
