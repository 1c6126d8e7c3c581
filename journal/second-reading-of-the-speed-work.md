# A second reading of the tests that the work on speed changed

A reader who wrote none of it read each change to an existing test, judge or script from 8e5b627e to 350f73fe.

## Looser, and restored

| Change | What was lost | Now |
|---|---|---|
| Six seeds left `TestSeedsThatAreKnownToFail` | Nothing played them any more. | They pass, and `mended_seeds_test.go` pins them. |
| `TestADiskMakesOneSyncAtATime` was rewritten for shared syncs | The time of a write's first sync. | It is checked again. |
| `bulletin_test.go` looked for "47 h" anywhere | The other bulletin's line could match. | It must be in the same line. |

## As strict

- `mending_test.go` holds its landmarks at the level of its neighbouring test. The old one now means a regional field, and the assertion is the same.
- `help.test.js` and `export_test.go` demand the new message and the new columns. `plain.test.js` checks the same words before a long wait instead of after it.
- The script of the used link and the test of a cursor on loan lost their marks, and must now pass unchanged or with a further check.
- `since_up` is in no verdict. It counts only letters that arrived, so read it beside the count of late ones.

## Kinder, though no limit moved

- The simulator's slow disk shares syncs, so `syncs_test.go` runs on a cheaper one. The store's own test finds the same five syncs for such writes.
- The search excuses a gap once the page has warned, and [the page warns earlier](bugs/history-was-dropped-with-no-warning.md).

## The dismissed member

[Its argument](bugs/a-dismissed-member-after-a-crash.md) stands, so the entry stays out. The member had answered, and was bound to the letter before the sender knew of the dismissal. The reader tried these refutations:

- **Keep more.** A second note, that the letter has really left, has the same gap before it. Nothing later reaches a hung disk, the dismissal included.
- **Wait, or say `unknown`.** That is wrong in the history in which the letter left: its member is in reach, and no history is lost.
- **Ask the member first.** That needs the dismissal, which the next boot may lack.

What was false was the outbox's word that the letter was free, and that is fixed. The test did not check what became of such a letter. It now demands that exactly one member has it, and that the sender says so.

## Open bugs that had no expected failure

The scripts were played on real processes, up to ten at a time on five cores.

| Row | Result |
|---|---|
| F169, F172 to F174 | Nine scripts are marked. Seven failed in both of two runs. `shared_radio_channel` and `uplink_that_is_fast_again_stays_narrow` held at first, and then failed in 2 and 1 of 2 more. `long_alert_waits_for_dozens_of_syncs` held in its one run. |
| F175 | Both were marked already. |
| [ext4 with no journal](bugs/ext4-with-no-journal-loses-segments.md) | Marked. Of four runs of up to 140 s, three found damage, and one of those lost 30 letters. |
| [The cold start](cold-start.md) | Marked in small: of 1,024 simulated nodes that start within 15 s, 16 to 34 have not settled after 30 s, on three seeds. |
| F177, the islands | **It has no test of its own.** The simulator gives 15 late letters and 9 refusals, in 9 minutes of processor time and from 2 MB of files. The minute of mail around a late letter took over 3 minutes, and passed. The entry on slow links names it, but its cause is not traced. |
