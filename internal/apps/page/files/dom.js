// Helpers for the document. Text enters it only as text nodes, so that no message or name can become markup.

import { Refusal } from "./api.js";

/**
 * Returns the element with an id, which must be of that type.
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function find(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no ${type.name} #${id}`);
  return found;
}

/** @param {string} id */
export const part = (id) => find(id, HTMLElement);

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {...(Node | string)} children
 */
export function make(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * @param {string} label
 * @param {string} value all that the action depends on, since update keeps a button that looks the same
 * @param {() => unknown} action
 */
export function button(label, value, action, kind = "plain") {
  const made = make("button", { type: "button", class: kind, value }, label);
  made.addEventListener("click", action);
  return made;
}

/**
 * Gives an element new children, but leaves alone those that are the same. So focus and selection survive, and a
 * screen reader tells only of what changed.
 * @param {Element} parent
 * @param {...(Node | string)} children
 */
export function update(parent, ...children) {
  const old = [...parent.childNodes];
  for (const [i, child] of children.entries()) {
    const node = typeof child === "string" ? new Text(child) : child;
    if (!old[i]) parent.append(node);
    else if (!old[i].isEqualNode(node)) {
      const focused = old[i].contains(document.activeElement);
      old[i].replaceWith(node);
      if (focused && node instanceof Element) /** @type {HTMLElement | null} */ (node.querySelector("a, button"))?.focus();
    }
  }
  for (const extra of old.slice(children.length)) extra.remove();
}

/**
 * Has a form run an action, and show what that returns or throws.
 * @param {string} id
 * @param {() => unknown} action
 */
export function onSubmit(id, action) {
  part(id).addEventListener("submit", (event) => {
    event.preventDefault();
    attempt(id, action);
  });
}

/** @type {Map<string, () => unknown>} by form, the action that began last */
const latest = new Map();

/**
 * Runs an action, and shows the text that it returns or the error that it throws in a form's output.
 * An action with nothing to say clears the output, unless a later one has begun there.
 * @param {string} id
 * @param {() => unknown} action
 */
export async function attempt(id, action) {
  let [tone, text] = ["good", ""];
  latest.set(id, action);
  try {
    const result = await action();
    if (typeof result === "string") text = result;
  } catch (error) {
    [tone, text] = ["bad", explain(error)];
  }
  if (!text && latest.get(id) !== action) return;
  for (const output of part(id).querySelectorAll("output")) {
    output.className = `result ${tone}`;
    output.value = text;
  }
}

/** Puts into the past what forms say of a node that answers again. */
export function dateSilences() {
  for (const output of document.querySelectorAll("output"))
    if (output.value.includes("does not answer"))
      output.value = output.value.replace("does not answer", "did not answer then, but does now");
}

/**
 * Makes a sentence of an error.
 * @param {unknown} error
 */
export function explain(error) {
  const text = error instanceof Error ? error.message : String(error);
  return `${text.replace(/^(a|another|each|it|line|mail|no|some|the|these|this|there|nothing|two) /, (word) => word.charAt(0).toUpperCase() + word.slice(1))}.`; // not a name
}

/** @type {Map<string, HTMLElement>} */
const warnings = new Map();

/**
 * Shows a warning at the top of the page, or with "" takes it away.
 * @param {string} topic
 * @param {string} text
 * @param {Node[]} remedies links that follow it
 */
export function warn(topic, text, ...remedies) {
  warnings.set(topic, make("p", {}, text, ...remedies.flatMap((each) => [" ", each])));
  const byText = new Map([...warnings.values()].map((each) => [each.textContent, each]));
  update(part("warnings"), ...[...byText.values()].filter((each) => each.textContent));
}

/**
 * Warns that a call has failed, and is repeated. A browser's consent to the node's own certificate runs out, in Chromium after a
 * week, and it asks again only when a page loads. A script cannot tell that from a node that is off, where a reload would take the
 * messages off the screen. So the reader decides.
 * @param {string} topic
 * @param {unknown} error
 */
export function warnOfRetry(topic, error) {
  if (error instanceof Refusal && error.code === "dormant") return warn(topic, ""); // that has a warning of its own
  const text = `${explain(error)} Trying again…`;
  const unconnected = error instanceof Error && error.cause instanceof TypeError;
  if (!unconnected || location.protocol !== "https:") return warn(topic, text);
  const remedy = "If the node is on, reload this page, and accept the browser's warning again.";
  const reload = button("Reload", "", () => location.reload());
  warn(topic, `${text} ${remedy}`, reload);
}

/**
 * @param {number} n
 * @param {string} thing
 */
export const count = (n, thing) => `${n.toLocaleString()} ${thing}${n === 1 ? "" : "s"}`;

/**
 * Has the browser save a file.
 * @param {string} download its name
 * @param {Blob} content
 */
export function saveAs(download, content) {
  const href = URL.createObjectURL(content);
  make("a", { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
