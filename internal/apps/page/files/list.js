// The list of conversations. Those with urgent mail that nobody has read come first, then other unread ones, then the newest.

/** @import { Entry } from "../types.js" */
/** @import { Draft } from "./drafts.js" */
import { isPressing, showTitle } from "./alarm.js";
import { parseName } from "./api.js";
import { allUnread, book, isFailure, markAllRead, mutedBy } from "./book.js";
import { count, find, make, onSubmit, part, update } from "./dom.js";
import { drafts, madeAt } from "./drafts.js";
import { outbox } from "./outbox.js";
import { describe, describeDraft, inOneLine, previewOf, textOf, timeOf } from "./words.js";

const search = find("search", HTMLInputElement);
let current = "";

/**
 * @param {string} name
 * @param {Draft[]} unsent its drafts
 * @param {string} query
 */
function summarize(name, unsent, query) {
  const thread = book.threads.get(name) ?? [];
  const unread = thread.filter((message) => message.unread);
  const urgent = unread.find((message) => message.urgent || isPressing(message)); // a muted name's does not ring, but still shows
  const [last, draft] = [thread.at(-1), unsent.at(-1)];
  const lastAt = last?.at ? Date.parse(last.at) + 1000 * (last.delay_s ?? 0) : 0;
  const draftLeads = draft && (!last || (unread.length === 0 && (!draft.stopped || madeAt(draft) > lastAt + 1000)));
  const matches = (/** @type {Entry} */ message) =>
    textOf(message).toLowerCase().includes(query) || (query === "urgent" && message.urgent) || (query === "unread" && message.unread);
  const found = query ? thread.findLast(matches) : undefined;
  return {
    name,
    listed: name.includes(query) || found !== undefined,
    rank: urgent ? 3 : unread.length > 0 && !mutedBy(name) ? 2 : draftLeads ? 1 : 0,
    shown: found ?? urgent ?? unread.at(-1) ?? last,
    draft: draftLeads && !found ? draft : undefined,
    found,
    urgent,
    unread: unread.length,
    failed: thread.filter(isFailure).length + unsent.filter(({ stopped }) => stopped).length,
  };
}

/** @param {ReturnType<typeof summarize>} summary */
function peerRow({ name, shown, draft, found, urgent, unread, failed }) {
  const [tone, state] = draft ? describeDraft(draft) : shown?.kind === "sent" ? describe(shown, outbox.get(shown.id)) : [];
  const marks = mutedBy(name) ? [make("span", { class: "quiet" }, "Muted")] : [];
  if (failed > 0) marks.push(make("b", { class: "quiet bad" }, `${failed} failed`));
  if (unread > 0) marks.push(make("span", { class: "badge" }, `${urgent ? "Urgent · " : ""}${unread} new`));
  else if (state && !(failed > 0 && tone === "bad")) marks.push(make("span", { class: `quiet ${tone}` }, state));
  const link = make(
    "a",
    { href: `#/messages/${name}`, class: urgent ? "urgent" : "", "data-found": found?.id ?? "" },
    make("b", {}, name),
    " ", // or home-1 at 2:09 would read as home-12
    make("span", { class: "quiet" }, draft ? "" : timeOf(shown?.at)),
    make(
      "span",
      { class: "quiet", dir: "auto" },
      draft ? inOneLine(draft.fields?.type ? "A photo" : draft.text.slice(0, 200)) : shown ? previewOf(shown, 200) : "",
    ),
    make("span", { class: "marks" }, ...marks),
  );
  if (name === current) link.ariaCurrent = "true";
  return make("li", {}, link);
}

/** @param {string} open the conversation that is */
export function showList(open) {
  current = open;
  const unsent = drafts();
  const query = search.value.trim().toLowerCase();
  const names = [...new Set([...book.threads.keys(), ...unsent.map(({ to }) => to)])].reverse();
  const draftsTo = (/** @type {string} */ name) => unsent.filter(({ to }) => to === name);
  const rows = names.map((name) => summarize(name, draftsTo(name), query)).filter(({ listed }) => listed);
  update(part("peers"), ...rows.sort((a, b) => b.rank - a.rank).map(peerRow));
  search.hidden = names.length === 0;
  part("no-match").hidden = rows.length > 0 || names.length === 0;
  part("gap").hidden = !book.gap || book.partial;
  part("partial").hidden = !book.partial;
  part("full").hidden = !book.full;
  const fresh = allUnread().length;
  update(part("unread"), ...(fresh > 0 ? [String(fresh)] : []));
  showTitle();
}

search.addEventListener("input", () => showList(current));

onSubmit("full", async () => {
  if (confirm(`Mark ${count(book.unread, "unread message")} as read? Read messages can be dropped to make room, the oldest first.`))
    await markAllRead();
});

onSubmit("new", () => {
  const input = find("new-name", HTMLInputElement);
  location.hash = `#/messages/${parseName(input.value)}`;
  input.value = "";
});
