# A catch-up fetched pouches and history before it opened (F107, KA29; open)

The fix below was [undone](#undone).

**Found by** a tester, with `carried_pouches_hold_up_a_catch_up`: 1 MB of pouches kept a courier closed for 88 s at 64 kbit/s. The page's history did the same in the simulator.

**Cause.** Both are records of the log, and a catch-up needed every batch whole.

**Wrong guess.** Three readings had concluded that they need a log of their own, since a batch that is left out is a hole. But no batch need be left out, only some bytes of it.

**Fix.** A batch with 1 KiB or more of such **bulk** is sealed in two parts. Its **outline** has every record and mark, with a stub for each that is bulk.
A catch-up asks for outlines, and decides exactly as before, so the model was not changed. The open log then fetches the whole batches, in rounds of about half a second.

| Meanwhile | Why |
|---|---|
| No trim passes an outline, and it gets no second copy. | Friends would drop the bulk, or seem to have it. |
| `covered` is false. The pouch is not given, counted or called carried. Reading such a note gets 503. | The node's disk lacks them. |
| Receipts, erasures, cursors, revocations and the keys of all notes are in the outline. | Answers about mail rest on those. |
| If all holders are away, another friend gets the outline, and a trim later replaces that. | The batch may have mail too. |

Whole batches are still fetched at once if some friend has no link or is a former one, or if room is short. A bus that meets its friends in turn must take all from each.
A friend on 9ca07a8 sends whole batches. So does any for a batch that went with patches or found it nearly full, and for one of 9ca07a8.

**Result.** The script's courier reads its own mail after 2.9 s (real processes, one run).

**Cost.** About 45 bytes for each such batch at a friend, and its outline crosses twice. Outlines are about a fortieth of a pouch and a twentieth of short notes, by arithmetic.
The bulk is on one disk fewer until it is back. It is given up, with a line in the log, if its holders lose it or their cards are removed first.
So it is if the log must be trimmed for room or memory while they are away or the disk is full. Before, such a node stayed closed.

**A first try** lost notes in 1 of 150 drawn runs, though one friend had kept its disk. Rereading it found two holes.
- Only memory knew that a friend had been given outlines. A record of the log now says it.
- A trim that one friend alone had was left for later. If that friend lost its disk too, the other's older copy was void. Such a trim is now fetched whole.

**Tests.** `internal/node/outlines_test.go`, `TestBulkOpensOnlyWithItsOwnOutline`, `FuzzOutline`.

## Still open: freed mail (KA57)

A log may keep as much waste as it has live records, bulk included, and 64 bytes more for each remembered message. `TestFreedMailHoldsUpNoCatchUp` is expected to fail, with 300 kB at 64 kbit/s.
So history can still cost half of what it did. In `history_holds_up_a_catch_up`, 720 kB of emptied photos at 128 kbit/s keep a node closed for 47 s, and for 100 s with its friend on 9ca07a8 (real processes, one run each).

Bodies could be bulk too. But only a replay shows which are live, and that comes after the term is agreed. A live body that then failed to come would be a loss with no doubt.
Bodies also go to friends as patches, which need one seal. Trimming sooner would [copy all live records more often](../packed-history.md). Sending friends blanked batches would make a letter lapse whose outcome is then lost. None was built.

## Tried for KA57: less waste in a quiet log

In the simulator, a node sent 4,000 short letters and then 200 of 10 kB, and lost its disk just before a trim. It fetched at 64 kbit/s.

| Waste that a quiet log may have | Most at the friend | Copied | Closed for |
|---|---|---|---|
| Its records' size, and 384 KiB | 344 kB | 2.09 MB | 51 s |
| A quarter of that size, and 64 KiB | 83 kB | 2.27 MB | 12 s |

The quarter would copy a large unread inbox four times as often, also over radios. With only the constant lowered, to 128 KiB, `TestACatchUpJustAfterABusySpellFetchesLittleHandledMail` opened after 32 s on two seeds.
That run also had a faulty trial for KA26, and the test passed once that was corrected. So 128 KiB may well do, but it has had no clean run of the long tests, and was not kept.

## Undone

The fix, 92361034, caused seven finds. [Four](bulk-was-given-up-at-a-passing-fault.md) were mended, and the later mends left [a loss](a-trim-gave-up-what-a-friend-still-had.md) and [a node that stayed full](a-full-node-never-fetches-its-history.md). A slow catch-up is the lesser harm.

**Why not one more mend.** No trim can pass an outline, and an open node keeps writing. So while the bulk is out of reach, the node must give it up or fill up.
Dropping the timer and lending the reserve would only choose the second: after a friend's truly lost disk, the node would fill up until its owner acted. This was reasoned, and not built.

**Now** a catch-up fetches whole batches again, and nothing writes outlines. The filler and its cases in trims, purges, room, the annex, couriers and the page are gone.

**What stays,** so that a store of 1575b623 loses nothing:
- Copies in two parts, and the kind of record that pouches had, are still read.
- A log with outlines catches up at its next start, and asks every holder for those batches, since one may have only the outline. Like any catch-up, that waits for all friends. What none of them has then is lost, and a trim replaces its outline.

On real processes, 40 of 40 texts came back from five states of 1575b623: copies in two parts, bulk on its way, bulk fetched, and outlines at a second friend while the holder was off, with and without a further lost disk (one run each).

**Cost** (real processes, one run each). `carried_pouches_hold_up_a_catch_up` takes 88 s again, and `history_holds_up_a_catch_up` 117 s instead of 47.
A longer catch-up also leaves more time to give a friend up while it is sending. That known loss showed in 1 of 4 runs of `give_up_during_a_catch_up` with `FAULT_CASE=page`. After 2cb2c446, 8 of 8 held.
The search's seed 8113 was late at the commit of the undo alone. Of 256 dice, 5 fail before it and 4 after.

**Tests.** `TestNotesHoldUpNoCatchUp` and `TestPouchesHoldUpNoCatchUp` are expected to fail. The other tests of `internal/node/history_test.go` now bring their faults during the catch-up, which showed [an older loss](a-trim-took-half-of-a-note.md).
Those that demanded a node which is open without its notes, or full for lack of them, went with that state. `outlines_test.go` has stores with outlines.
