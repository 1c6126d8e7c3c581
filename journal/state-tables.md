# One store for the applications' state

## The problem

Readers, people, tallies, invitations, tokens, forwards and conversations each had their own keys, merges and recovery code. Ten of 70 known issues said that something removed comes back. The fault search knew none of them.

`annex` was halfway there. Its keys were hashes of 32 bits, and three callers handled collisions. Each caller merged forks itself, a change could succeed in part, and a trim discarded most deletions.

## What was built

`internal/state` has ordered tables in the node's log. A key is an owner, a table and a name. Readers, people and tallies were first on it. [Tokens, forwards and invitations](tokens-in-tables.md) followed, and so did [conversations](conversations-in-tables.md), which took over the choice of what to evict.

| A table's | Is | Who needs it |
|---|---|---|
| Merge rule | The later value, or a join of those that did not see each other | Readers join cursors, and tallies lines. |
| Bias | What happens between a birth and a deletion that have no order | Tokens must stay revoked, and mail must stay. |
| Quota | Rows, bytes and tombstones for each owner | One person must not fill a shelter. |
| Class | Reserved, durable, evictable or local | Cursors, invitations, recent lines and old history, in that order |

Each record says its own class and bias, so the log replays, trims and purges with no list of tables.

## The order of a birth and a deletion

| Option | Result |
|---|---|
| Compare marks, as the design review's sketch did | Its 2,000 histories converge, and 1,408 diverge if a trim drops tombstones. But it assumes that later terms sort higher. A half-open node with a wrong clock breaks that, and an old erasure would then take new mail. |
| Hide all that cannot show that it is later | Right for tokens. For mail it is a loss. |
| A graph of all boots, in records of its own | Exact, but it grows with each boot, and a lost edge brings a deleted row back. It also cannot cover a boot that only a dark friend knows. Not built. |
| **Each deletion names the terms that its node has heard of** | The record stands alone, and costs about 6 bytes for each catch-up that the node has had. A birth in a table where deletions win names them too. |

Within a term, places give the order, except across a fork. The log calls the disk's own branch the later one, but two disks that take turns refute that, so the tables take a fork as having no order.
That alone would bring back lines that were erased on an image. One more fact closes most of that: a node runs one boot at a time, so whatever turns up during the deleting boot is older. The deletion is then written again with those boots.
A second reader added that the boot of which an image was made is older than all that run on that image, which any later boot can tell.
What is left needs an image, a deletion on it, and a restart before the friends are heard. Rows that only a later boot of the lost branch had are then kept. The node cannot tell this from two disks in turn, and there the deletion would take later mail.

## Removing what is not in hand

A reader that only a given-up friend knew could not be removed, and came back with that friend. A removal by name now always leaves its tombstone, and then says that there is no such name, as before.
Writing it only when the log is known to lack something was not chosen, since a node on an image does not know. The price is that a mistyped name takes a tombstone. Once there are too many, such a removal writes nothing.

People had the same fault, but a person's tombstone needs her tray, which only the missing row has. So the name gets a tombstone of its own. An opening that finds her row older than that removes her, with a deletion that has the same stamp.
To delete the row itself would have listed her mail under a stand-in name, and a deletion as of the opening would take mail from after the call. If the name has been given again by then, the later row hides hers. That was first called a limit, but the tables keep both writes, so the opening looks at each.

Tallies have no removal by name. Their rows are dropped with their alert. The search's programs now take "no such name" as a removal that binds the node.

## Why tombstones stay bounded

None is forgotten with time or for lack of room. One ends only when a later one covers all that it does, so deleting a person replaces all of hers, and deleting a name again replaces the last.
A table refuses new names once an owner has its quota of tombstones. Deleting a row is never refused for that, since the tombstone takes the row's place. So there are at most the two quotas together.
A name that was deleted before can always be used again. A node refuses new people after 65,536 removals.

Bounded memory cannot tell one long list of deleted names from another, so a store must forget, hide too much or refuse. Two ways to avoid the refusal were reasoned through and not built:

- **Folding neighbours into one range** would also hide rows between them that were never deleted and are yet to turn up. That is safe only for a node that has never caught up.
- **A filter of hashes** never forgets, but hides late rows at random.

`Drop` leaves no tombstone. It is for rows that their application would just drop again, such as the answers to a forgotten alert.

## Evictable rows after mail opens

[The earlier try](bugs/a-catch-up-fetched-all-before-it-opened.md#undone) left outlines in the mail's own row of batches. No trim could pass one, so a node had to give up the bulk or fill up.
Now evictable rows have record kinds of their own, no tombstone is among them, and an open store takes late records with no replay. So a catch-up can treat batches of them like a dark friend's, once a half-open node has a floor for each term.
**That fetching is not built.** A change shares its batch with its mail, so the trim must first sort such records into batches of their own. Putting them apart when they are written would have broken atomicity.

Local rows are in the same log, and are blanked in what friends get. That took a dozen lines, where a second log would need its own trims and purges. The price is that they count toward the waste that the log may have, and friends do hold waste. Measure that before 64 MiB of history goes there.

## Importing

Notes of formats 4 and 5 are read as rows at each opening, and trims carry them as they are until the row is written again. The first plan was to copy each once and drop it. But that drop would hide a later acknowledgement that a given-up friend brings, and a read-only disk cannot write it.

## Measurements

Bytes of heap for each entry of the index, from `go test ./internal/state -run Memory -v`. A line's name has 24 bytes, and its text stays on disk.

| Entries | amd64 | 386 |
|---|---|---|
| 100,000 lines of 1,000 people | 119 | 88 |
| 2,000 readers of 1,000 people, with their values | 453 | 322 |
| 2,000 tokens, with their values | 371 | 274 |
| 10,000 tombstones | 207 | 135 |

A router of 32 MiB has 4 MiB for the index, and the store counts a little more than it takes. So it keeps about 29,000 lines, or 37,000 on 32 bits, and evicts the oldest past that. All 100,000 take 11.4 or 8.4 MiB.
Writing a line and asking what has changed took 19 µs among 1,000 lines and among 100,000 (`BenchmarkALineInAShelter`, one run, with a log in memory).

## What the tests found

The property tests play 70 steps of lost disks, images, returning friends and trims, with random numbers for terms. They know the true order. In 30,000 lives, 322,498 writes had to stay and 643,354 had to go, and all did. If a trim forgets tombstones, 88 of 100 lives diverge.

- **A tombstone gave way to one that hid less** (life 116). The later one was on an image of an older term, and knew the other only by its boot. Order is not transitive there, so now only a named term lets one replace another. The boots that deletions named just in case went with it.
- **One case does depend on the order of arrival** (life 772). A grant is later than two revocations, and can show that of only the second. It is void, unless the second has replaced the first before it arrives. Either is safe, so this stays.
- **A large write that waited for a slow link undid a later small one** (seed 5 of `--aim apps`). Only deletions had been checked. Now any later change of the same key has the waiting one refused.
- **A purged write no longer replaced its predecessor** (seed 196). With the deletion lost, a friend brought the older value back. What the purge leaves now names it.

- **A value that lacked a chunk replaced a whole one** (seed 12491). It now replaces nothing until it is whole.
- **The purge took values that were only replaced** (seeds 10304 and 12309), if their key had ever been deleted. That had looked like a harmless shortcut. With the replacement lost, a confirmed row was gone.
- **A removal on an image missed the mail of the lost branch** (seed 669001115). The deletion was written again only for the boots of rows. It now names every boot in the log that has no order with it.

The seeds are of the draw at the time, which has changed since.

## The search

`--aim apps` gives each node a program that adds, removes and acknowledges as readers, adds and removes people, answers its own roll calls, and writes a table of its own. A sighting must show the last confirmed call, or a later one. A call binds the node unless the simulator's disks show that its last copy was taken.
Its first form found nothing in 4,000 seeds. Planted faults showed why: three of eight went unseen in 300 seeds, since later calls covered earlier ones and little was trimmed. So each program now falls quiet soon after some fault, and writes long values. That found four of the faults above within 4,000 seeds.
The three planted faults still go unseen in 300 seeds: a trim that forgets tombstones, forks ordered by place, and an added reader that keeps its old birth. Other tests fail for each.
On slow links it writes only short values, because the judge of mail's delays does not know of that load. So the search hardly draws staging, which has a test of its own.

The judge allows three things. A node on an image is not judged until it catches up. A value that has been deleted binds no longer, though the deletion is lost. And it has the rule for a deletion and a call with no order, if the node restarted in between.
A second reader narrowed the third to boots that began after the image was made. The other two are right, and a little wide. If a catch-up ends before the program's first look on an image, the node is not judged again until the last look. And the second also excuses tables that are never purged.

Of seeds 20,000 to 23,999, 14 failed (simulated). Two are the open loss below. The other twelve are verdicts on mail: seven late, three that never settle, and two that are `unconfirmed` long before their deadline, after a damaged disk at one end and a lost one at the other. Those are not traced.

## Rows past a hole in a fork

After a fork, a catch-up dropped the batches that follow a hole, and with them the rows of every table (seeds 20132 and 22232). The rule dated from a join that dropped a letter which the other branch had passed.

| Option | Result |
|---|---|
| Keep those batches for the tables alone | Not built. A term would need one more set of marks, and a letter that was confirmed there would still be lost. |
| Delete the rule (6f3d672b) | The model's notes said that no run needed it, which was wrong. In `ok/doubt-fork-2-letters` the second letter lies past a hole on one branch, and the other branch takes the first, which is then read after it. |
| **Keep the batches, and ignore only their verdicts** (chosen) | That is how a hole is treated with no doubt. In a fork it holds in doubt too, unless the hole is known to have been Safe. |

Two places had relied on the old rule. What a trim carries past a hole was called unsafe above the highest whole place of the term, which may now lie on the other branch. And a branch whose boot's first record lay in the hole was split into one branch for each batch.
Both seeds now pass.
