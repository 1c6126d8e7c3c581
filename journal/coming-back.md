# Coming back after a restart or a pause

All figures are from the simulator.

## The problem

The fault search kept finding a few seeds in 10,000 on which mail took over 30 s, and every change to the node moved them.
So each was shrunk and then played under 40 or more of the simulator's seeds. Most were no bad luck: they failed half of the time.

| Case | What | Failed before | After |
|---|---|---|---|
| 5943 | A leaf of a tree of 272 ms links is off for 54 s | 23 of 40 | 0 of 40 |
| 9464 | A restart behind a link that loses half, where only the friend dials | 35 of 40 | 0 of 60 |
| 5685 | Restarts at both ends of such a link, of 258 ms | 15 of 40 | 0 of 60 |
| 9698 | A restart, with 262 ms links of 64 kbit/s on a long path | 10 of 40 | 1 of 40 |
| 3085 | Eight small letters behind 57 kB get 429 | 26 of 40 | 0 of 30 |

"After" is from just after each case's own fix.

## Where the time went

| Wait | Cause | Now |
|---|---|---|
| 9 s before anchoring | A restarted node expected an election if it knew under three landmarks, or if its friends' fields were narrow. A landmark's always is. | A network of under about 128 nodes never waits, and landmarks do not count. |
| Up to 24 s for the new address | The sender asked one of three homes every 8 s, and the node registered with one at a time. | Homes remember who asked, and send the next record. |
| A round trip to a home | Versions began at 1, and the home had to name a higher one. | They begin at the time of day. The old way remains for a wrong clock. |
| 10 to 13 s to notice a restart | A link that loses half needs some 40 misses to be given up, and dialled only then. | It sends inquiries after 1.5 s. |
| 14 s on average to join such a link | Three round trips at a chance of 1 in 4, and a redial that began again though the friend was heard. | One will do after 2 s: 7 s on average. |
| 9 s for each lost packet after a pause | A burst of late answers set the link's timeout to the length of the pause. | They count once, and about double it. |
| 15 minutes out of reach (200616) | After a cut, anchors confirmed a field that was still falling, and their later notice did not arrive. | An anchor that has moved far off confirms twice. |
| 61 s for 64 KiB (219896) | On a link of 128 kbit/s whose rate was not known, a packet's own time passed for a queue, so two were sent in each round trip. | A long link bears a queue of a quarter of its round trip: 21 s. |
| 4 s without a keeper | A dead boot's late ask shut out the live boot. | Reports name the asker, and the live boot asks again. |

Only the inquiry is work that silence causes: small packets that the friend drops unread if it has a session, and one dial's keys
in a session. A plain early dial was not built, since 5 s of silence is common on such a link and an answer replaces the session.
A restarted node could instead tell its recent senders. That was not built either: it would miss those who first wrote while it was off.

## Wrong guesses

- Joining on one round trip made 9464 fail again, when a pause fell inside that one. A first round trip of over 1 s is now tried twice.
- Judging a stream by its median letter still left 19 of 40 refused, because the queue stands still while keepers take the large body.
  Sparing up to 24 letters was too few for 7709. The rule is now that outsized letters make up most of what waits.
- Waiting 7 s and not 4 s before a stream counts as steady did little for bursts (206684: 20 of 20). They passed 64 letters.

## Refusals: a trade

A queue is modest up to 128 letters and not 64, and steady after 6 s and not 4. A refusal now keeps it steady, where before the gap
that it left let the flood in again. Five seeds of bursts went from 56 failed runs in 100 to 1. The cost shows when 200 nodes flood one name:
63% of the offers are taken and not 53%, and the median offer takes 16.0 s and not 12.6 s. Light senders and bystanders saw no change.

## 2,000 nodes

One run each, before and after.

| Weather, seed | `resume_max_s` | p99, ms | Control bytes a link and second |
|---|---|---|---|
| Storm, 71 | 4.4, 2.8 | 483, 483 | 143, 143 |
| Storm, 72 | 3.2, 3.2 | 434, 437 | 109, 107 |
| Hurricane, 71 | 12.8, 13.8 | 1,651, 1,546 | 297, 240 |
| Hurricane, 72 | 19.9, 10.9 | 1,583, 1,497 | 161, 159 |

None broke a promise. The hurricanes' longest resume is noisy: half way through this work it was 9.1 and 12.7.

## Not fixed

On lines of 16 to 19 hops of over 200 ms, a round trip takes about 11 s. After a restart a message needs the new record, then a
round trip to learn the new era if it has left before, and then its own crossing. That is 28 to 40 s (203085, 208437).

## A strip with slow links

A new strip of 300 by 6 nodes, with links of 3 to 12 ms and 250 or 1,000 kbit/s, has round trips of up to 11 s. A storm at load 0.2 (seed 830) broke the 30 seconds.

| Version | `late_resume` | Cause of the one that was traced |
|---|---|---|
| 879b11d | 3 | A relay's notice cut the window to one piece before the first receipt, so 12 kB took 45 s. |
| The least window is restored with the first round trip | 1 | The destination's friends came back while the letter was being renamed, so it was renamed twice. |
| A hidden era stays open for 15 s after it was named without a majority | 5 | That only moved the change, onto senders that had been told later. |
| **It stays open for 15 s after any far sender was told of it** | 0 | |

Two more seeds, 831 and 832, then passed, with slowest resumes of 25.8 and 24.2 s. So there is little slack. A new keeper still closes a hidden era at once.
