// Making a backup, and warning a home that has none.

/** @import { Status } from "../types.js" */
import { call, Refusal } from "./api.js";
import { count, explain, find, make, onSubmit, part, saveAs, update, warn } from "./dom.js";
import { timeOf } from "./words.js";

/** A router needs this long for a passphrase. */
export const sealSeconds = 60;

const maxBackupBytes = 1 << 20;

/** @param {string} input the id of the one in which a file was chosen */
export function readBackup(input) {
  const file = find(input, HTMLInputElement).files?.[0];
  if (!file || file.size > maxBackupBytes) throw new Error("this is not a backup: choose the file whose name ends in .backup");
  return file.text();
}

/** @type {"unknown" | "asking" | "allowed" | "refused"} */
let leave = "unknown";

async function askLeave() {
  leave = "asking";
  try {
    await call("GET", "backup");
    leave = "allowed";
  } catch (error) {
    leave = error instanceof Refusal && error.status === 403 ? "refused" : "unknown";
    update(part("no-backup"), explain(error));
  }
  [part("make-backup").hidden, part("no-backup").hidden] = [leave !== "allowed", leave !== "refused"];
}

/**
 * Says what a home with no terminal stands to lose. Its friends come back from the log, but only by way of one that it can reach.
 * @param {Status} status
 */
function worry({ backups = [], friends, mail }) {
  if (leave !== "allowed" || location.protocol !== "https:" || mail.closed) return "";
  if (backups.length === 0) return "This page has made no backup. Without one, this node's name and mail are lost with its machine.";
  const friendless = friends.length > 0 && backups.at(-1)?.friends === 0;
  return friendless ? "The latest backup names no friend, so a new machine might not find them." : "";
}

/** @param {Status} status */
export function showBackups(status) {
  if (leave === "unknown") askLeave();
  const text = worry(status);
  warn("backup", text, ...(text ? [make("a", { href: "#/node/backup" }, "Make a backup")] : []));
  const rows = (status.backups ?? []).map(({ at, by, from, friends }) =>
    make("li", {}, make("span", {}, `${timeOf(at)}: made for ${by} at ${from}, with ${count(friends, "friend")}`)),
  );
  update(part("backups"), ...rows.reverse());
}

onSubmit("back-up", async () => {
  const input = find("new-passphrase", HTMLInputElement);
  /** @type {{ name: string, text: string }} */
  const { name, text } = await call("POST", "backup", { body: JSON.stringify({ passphrase: input.value }), wait: sealSeconds });
  saveAs(`${name}.backup`, new Blob([text], { type: "application/octet-stream" }));
  return `Check that you have the file ${name}.backup. Write the passphrase down, and keep the two apart.`;
});
