# The audit of wire version 3

A checker who wrote none of the code played these rounds on real processes. Each seed was played once on a commit. [The earlier rounds](promise-check.md) are of version 2.

## While fixes were landing

Other work shared the machine, and the rounds had 12 of its cores. So every round drew the warning that processor time was short.

| Commit | Seed | Networks | Accepted | Clients late, at most | Loss | Wrong | Never | Late | Apart | Findings |
|---|---|---|---|---|---|---|---|---|---|---|
| not noted | 7101 | `coast`, `flood` | 20,468 | 11.3 s | 0 | 292 | 0 | 407 | 0 | 1. The late ones were not traced. |
| d4d08fd | 48211 | all | 46,452 | 0.5 s | 0 | 1 | 0 | 2 | 128 | 2, 3, 4 |
| 0eeb9ec | 50923 | `batches`, `hand` and four cases | 9,001 | 0.5 s | 0 | 0 | 0 | 1 | 114 | 5 |
| 0eeb9ec | 66107 | `coast`, `grid`, `batches` | 36,593 | 2.3 s | 0 | 1 | 0 | 2 | 61 | 6, 7 |
| 616a2c3 | 73417 | all | 53,778 | 1.3 s | 1 | 0 | 0 | 1 | 173 | 5, 8 |
| b44fc47 | 84653 | all | 54,939 | 1.3 s | 0 | 0 | 0 | 3 | 149 | 5 |
| 3f87fa1 | 91289 | all | 53,807 | 0.8 s | 0 | 0 | 0 | 0 | 101 | |
| ce2a25e | 20731 | all | 54,605 | 0.7 s | 0 | 0 | 0 | 0 | 129 | |

| | What the clients saw | Cause | Now |
|---|---|---|---|
| 1 | `/v1/outbox` seemed to leave out 292 letters. | The judge, which took a letter to be unsettled until its client had read the outcome. All fall in two stalls, in which the clients began offers 3 to 11 s late. None was later called unsettled. | The rule is replaced, as below. |
| 2 | After a restart, `/v1/outbox` left out a letter for which `/v1/sent` said 503. | A replayed outcome counted as settled before it had a copy. | Fixed in cbf7377. |
| 3 | That letter's outcome was 3.2 s late. | Its copy waited behind 64 KiB on one link of 250 kbit/s. An earlier boot may have shown it, so the node could not say `unconfirmed` meanwhile. | Open. |
| 4 | A node that flooded another took no letter for 40 s. | The inbox stopped while copies took 1 s, and the outbox went on until they took 20 s. Three simulated nodes with no fault show it: a letter took 67 s. My first guess, the directory, was wrong. | Fixed in 19ba5bd. |
| 5 | A body of 10 to 64 KiB got 429 with no overload. | One letter of any size could wait only if nothing else did. One or two short ones were ahead of it. | Fixed in baec307. |
| 6 | A letter that lost nothing was `unknown`. | It left 1.05 s after its destination's new era began, and the ends met 37 s later. The clocks' error of 2% each hides that order. | Open, and now among the known faults. The judge still fails it. |
| 7 | `/v1/sent` said 503 for under 0.5 s just after a catch-up, twice. | The note that the deadline had passed was not yet synced. | Open. |
| 8 | A reader with a cursor never got `delivered` mail from its node to itself. | The node went back to an image, and no friend had any of the lost branch. So no fork was noted, and the cursor's place hid the new boot's lower ones. | Fixed in 8d682b2, except after a further restart or catch-up, which is a new known fault. |

## After the last fixes

Three new seeds were played at becec08, one after another and each once, on 24 cores of a quiet machine. None drew a warning. **One passed, and two failed.**

| Seed | Offered | Accepted | Clients late, at most | Loss | Wrong | Never | Late | Apart |
|---|---|---|---|---|---|---|---|---|
| 318457 | 69,765 | 54,439 | 245 ms | 0 | 0 | 0 | 0 | 90 |
| 529063 | 69,505 | 54,754 | 167 ms | 0 | 5 | 3 | 0 | 219 |
| 740981 | 70,379 | 55,526 | 85 ms | 0 | 10 | 4 | 0 | 155 |

The 22 findings are about nine letters. Eight are `unknown`, though they were offered after their destination had caught up in a new era. Each sender then lost its own disk, and the
ends met 17 s or more later. By reading, this is finding 6: friends timed the sender's restart, and their clocks' error grows with the time since they last answered a boot. No trace of the nodes confirms that.

| Letters | Offered after the new era began | The next letter between those ends |
|---|---|---|
| 529063, `ring`, 4194 and 4341 | 0.2 and 2.2 s | At 4.6 s, delivered |
| 740981, `ring`, 3109 | 1.0 s | |
| 740981, `grid`, 2713 and 2760 | 0.4 and 0.7 s | At 4.1 s, `expired`; at 4.7 s, delivered |
| 740981, `batches`, 4858, 4860 and 4887 | 0.2 to 0.5 s | |

The ninth, 1200 in the `ring` of 529063, is the judge's mistake, as in seed 71129 before. It counts a friend that was cut off 0.76 s before the offer as a holder, so it takes the letter as erased
and times it from its repeat. The outbox listed the letter before that repeat, so its first deadline rightly held. The rule is unchanged, since nobody was left to check a new one.

## Changes to the audit

No limit, timing, workload or seed of an existing network changed.

- **The outbox's rule.** The client now asks `/v1/sent` straight after a listing. A state that is not final is wrong at once, which is new. A final one whose outcome is read over 2 s later
  is late, and still fails the round. The author of the mail checked that all which failed still fails. A letter that settles during a stalled `/v1/sent` is filed as late, though it may be wrong.
- **The clients' lateness** is now measured at each offer's call. It had shown 3.0 s for seed 7101, where calls began 11.3 s late. The figure for 48211 is the old kind.
- **`batches`** is new, and found 5 and 8. **`alone`** plays 8 on purpose: with seed 20731 it loses 14 letters at 616a2c3, and none at ce2a25e.
- **`hand`** now tries an alert through a kill, `send --to-list`, new keys for a name, `announce` of a revocation, and `network list`.

[docs/audit.md](../internal/lab/audit/README.md#what-is-checked) lists the promises, and what is not exercised. The largest gaps are loss of power, full and failing disks, steps of the clock,
paths near 512 links, very lossy links, clones, and new keys or alerts in a storm.
