# While half open, a node only adds

Testers found that [a half-open node](half-open.md) dropped, failed, forgot and confirmed things in a past that it could not see. The rule is now that it does none of those, and that what it cannot decide waits.
A study wrote the first fixes, with which 28 of its 30 scripts and 580 seeds of the search passed. It had left the repeat, keys with stamps and restored senders open, and had not changed the model. Each bug has its entry in [bugs](bugs/).

## First tries

A half-open destination has no old keys, so only the sender can know a repeat.

| Option | Verdict |
|---|---|
| A sender that has forgotten any key sends no keyed letter | A busy office could not reach a half-open home. |
| The study's: only keys with the sender's stamp | The stamp lasts for a term, so a stamped key could be forgotten too. Alerts were exempt, and a restart lost the flag. |
| A stamp that changes every few thousand records | On a busy node it would be stale within a second. |
| **The stamp gains the log's place once outcomes are forgotten** | A key is new if nothing since that place is forgotten. The letter or alert stores the result. |

The same rule serves a sender that has lost history, as after a practised restore (KS9). [The first design](half-open.md#two-half-open-nodes) barred it for good, because of repeats. It now claims once the name has taken a letter from since the gap.
In the model that holds in all 4.0 million states with four letters after a gap, and in 2.0 million with couriers. Without the rule for keys, a reader gets a message twice.
A restored home that has written nothing to the clinic since must still wait.

## A stored repeat

A passed letter may have arrived, so a repeat of its key cannot simply send it.

| Option | Verdict |
|---|---|
| Send it under a new number | It doubles if the destination has forgotten the key. |
| Refuse the repeat until the destination is on | A refusal means that nothing will be sent, and the letter is still pending. |
| Store the repeat, and renumber later | Mail that was offered after the repeat would arrive first. |
| **Renumber now, and ask by the former number first** | Kept. The destination keeps that verdict until the letter settles. |

## What stays open

- **An abandoned letter is dropped (KL2).** With that switched off, the study saw 7 of 300 floods break the 30 s, and in four the mail never arrived. Listing it late would put a cancelled warning after its all-clear. A wait is right in both histories, so it is a known issue and no limit. Both ends now keep it from touching a delivered letter.
- **A letter with no note is passed (KS1).** With notes at once its test passes, but the study's flood took 58.7 syncs a message in place of 34.0, and bursts and thin links remain. Ending it makes each 202 wait for every friend in reach. The limit's text (KL1) now has the condition of its proof.
- **A passed letter at a crowded destination (KS13).** One that never left now waits for its deadline, as the destination need not answer for it. One that may have left still fails early: to spare it, the sender would have to store that a later letter was taken before the destination said that it lacks it. The `unknown` needs a lower bound on the wire.
- **An alert's own name is `unknown` (KW14).** Only the term that ended the half-open era can rule out a lost term in which the alert ran without its end. A note there would keep that, but its only job would be to make a true `unknown` definite. It was not built.
- **A corrected list skips a failed name (KW15).** The name is shown as failed at once, which is true. Sending it needs a second id for one key and name, and [the two simpler ways fail](limits.md#a-corrected-list-after-a-blind-catch-up). It was not built.
- **A store from before 0.4 whose archive had emptied (KU3).** Nothing in its log says that it was imported, so it looks like one that never wrote to that name. To doubt every store of 0.6 would hold all first letters to half-open nodes. It is a known issue. `TestNewMailPassesNoUnreadLetterFromAnEmptyArchive` shows it, with a fresh log in place of such a store.
