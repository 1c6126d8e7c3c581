# The clients' record of escorts, dates and turns

A model that wrote none of the code listed the promises, and recorded every call and answer of clients on real processes under load and faults.
It built on the recorder of [the last such check](record-of-the-faster-mail.md). Each node had its own ext4 image, and a power cut dropped what was not synced.

There were 61 runs on seven commits from bcfff5e to 7ed5aee, with 230,328 accepted messages and 2,765 faults, counting a blackout once for each node.
Towns had 6 to 25 nodes. **Nothing was lost, doubled, reordered or falsely answered outside the stated limits, and no mail stopped.** One call answered late.

## The promises

| Promise | How it was tried | Result |
|---|---|---|
| [The eight promises](../docs/promises.md), true and final states, keys, batches, alerts, cursors and readers | Kills, pauses, cuts, one-way cuts, power cuts, overload, full and failing disks, one wipe at a time | Held, but for the two runs below |
| An escort changes no answer | 231 escorts were stopped with a request in hand, as it came or once its note was synced. The sender, the escort or the destination was then killed or lost power (118), or was wiped (79). Some letters were cancelled or ran out meanwhile. | Held |
| `age_s` is true, whatever the clocks say | Clocks up to 5 s out, overload, pauses as links open, one way of a link 3 s slower for a while | Held to within 1 s |
| Trims and catch-ups lose nothing | Busy logs, catch-ups that were killed, then each node wiped in turn and old ids and keys asked again | Held |
| A heal's backlog keeps the 30 s | Splits of 25 to 45 s, with the longest turns forced | All settled within 21 s |
| Carried mail passes a full person's inbox, in order | Homes that are never on together. Of 3,014 carried letters, 993 were read while the sender was off. | Held. 114 letters expired early at full inboxes, as documented. |
| A forward sends all, in order, and only a stop repeats any | 20,897 posts to a webhook that fails 3% during the faults | Held, with 209 repeats |
| Invitations show in no inbox or outcomes, and only an accepted one makes friends | 133 beside ordinary mail | Held |
| A divided directory finds every name | Four groups asked for, on 20 and 25 nodes | Held |
| 891f273 upgrades node by node | Seven towns under load, one with wipes meanwhile | Held |

Escorts, wrong clocks, groups and turns needed a build with four probes, since a small town has no groups or turns. The status does not show how many groups formed.

## What turned up

- **A cancel answered 3.4 s after its letter was listed as `delivered`** (43f385a). The answer was true. Both friends had just gone out of reach, and offers waited for them.
  `maillog.Calls` answers only from the head of its line, as if marks came in order. A cancel of a letter that has its outcome waits for that older mark, behind the newer offers. This was read from the record and the code, and f45e1f3 fixed it.
- **A node was cut off for 5 s and then wiped.** All 42 breaches were of what it had done alone: letters with `copies: 1`, acknowledgements, and failures that were listed twice. Those are the limits "The last copy" and "Done alone".
- **Two runs had an age too low by 0.78 and 0.90 s.** In the others it was at most 0.39 s, and none was over 0.07 s too high. Clean records were not kept, so these are not traced. The first seed, played again, gave 0.08 s. Errors of that size were later [found in the simulator and mended](dates.md#bounds-in-place-of-a-guess), which may or may not be their cause.

## The judge

It allowed an age 1.5 s and 2%, and missed a planted error of 2 s in a letter of 42 s. It now allows 1 s, checks the outbox too, and reads again after a call that waited. The time that an offer and a read take can still hide as much.
It also let a pause excuse a forward's repeat, and ignored a delivered id that nobody had sent. It ended a run after 5 s of a webhook's silence, though a forward may pause for 20 s. Those are mended.

| Planted | Caught |
|---|---|
| 40 and 41 changes to two clean records | All |
| A build that syncs no data, and whose forward skips a failed post | 342 breaches, of both kinds |
| The program from before the ages were mended, under overload | 204 ages, up to 5.1 s too low |

No escort that sends too early was planted, so the aimed runs are not shown to catch one.

## Not exercised

Groups and turns at the sizes that cause them. Images, given-up friends and several lost disks at once. Clocks that drift or are set during a run.
Members who lie, new keys, bulletins, ntfy, SMTP, WebSocket, serial radios, the page, and releases before 891f273. Order was judged within each person's inbox, and not between them.
