# One design for overload

Figures are from the simulator, one run each, unless they say otherwise. The rules are in [docs/design.md](../docs/design.md#overload).

## The problem

The first version had 18 mechanisms ([backpressure.md](backpressure.md), [backlogs.md](backlogs.md)), and its flood test failed on three seeds of six.
The new mail began with only a window for each name and one rule for 429. Here is what that lacked.

| Case | With only that | Cause | Added |
|---|---|---|---|
| A town floods all other names | 18,556 of 64,541 accepted arrived | Hundreds of windows behind one bridge | Turns |
| 350 senders to one name | 1,587 late, and 282 near offers refused | Marks from the destination come late, and hit all alike | Shares, and a fair queue at the destination |
| Six senders, and then a cut | 29 of 296 arrived in time | The marks were forgotten during the silence, which gave each sender a new lead | A refusal is remembered |

Two more came from other tests: senders that begin during a cut, and many senders with a few names each.

## Designs that lost

Those with a commit were committed. The others were tried and never committed.

| Design | Result | In its place |
|---|---|---|
| The destination marks everyone while its copies take 0.5 s (dc6a3be) | Slow links drained 185 of 400 kbit/s | Shares: 308 |
| Shares by round trip among any number (d9c5ccc) | 77 and 224 kbit/s for two senders, since a slow link looks far | Only among over 100 |
| The line is judged by its number of names (the same commit) | 25,682 accepted, and 1,604 never arrived | By its bytes: about 12,000 |
| A turn ends at the first answer (the same) | Up to 3,391 of 14,781 took over 30 s, as a name needed several turns | It sends what it stood in line with: 0 to 119 of 9,000 |
| The directory alone says who is near (the same) | Four senders heard from beyond the bridge: 32,418 accepted, 13,995 never arrived | A name's own marks overrule it |
| The rate is measured over idle time too (the same) | A burst was refused at 2 kB, at a "rate" of 152 bytes a second | Only while the path sets the pace |
| A guessed link rate sets the share (the same) | Bursts on fast links were refused | It is measured at a stall |
| No refusal under 128 KiB in the first 6 s (b5dea5a) | Up to 16% of a shelter's flood took over 30 s, and the refusals that it was meant to stop remained | 30 s of sending |
| A window of 512 datagrams (the same) | No gain. The link was emptying itself every 1,000 packets. | 256 |
| The destination stops taking at 0.4 s of copies, so that readers' acknowledgements are quick | It took about half as much | 1 s, and larger pages |
| Patience of 22 s | A sender at a bridge was not refused with 22 s of mail waiting | 20 s |

The relay's lanes for a throng and for its near senders were deleted, with the detours of keepers' copies. Bystanders' p99 in a shelter's flood was
264 to 356 ms with the lanes, and is up to 856 without. That was at 200 nodes. At 1,000, where the lanes had gained most, it was not measured again.

The throng's lane then came back, in eight lines. Its test had been deleted with it, and a new one on whole nodes showed what that cost: with 200 senders flooding one
name over 500 kbit/s, a letter a second to another name took up to 17.7 s, and 17 of 30 had not come by the end. The first release took 189 ms, and with the lane it takes 206.
On 180 seeds of the survey at 40 nodes, 45 fail without the lane and 44 with it. One is loud without it, and four with it. All of this is from the simulator.

## Wrong guesses

- **On real processes, the light sender waited 44 s, and nothing was refused.** It was the reader. It took 64 messages for each acknowledgement, and that waited
  a second for the friends. A page now has 1,024.
- **One letter of 50 took 41 s, which looked like a collapsed window.** Its last pieces were parked behind a stop. A stopped link has no queue, so it looked idle and drew more.
- **A share given with each answer is not enough for a cut.** The first sender to say hello is told that it is alone. So all are told again when their number doubles.

## Results

`flood_is_late.py`, on real processes on a machine that was short of processor time. The clinic has six links of 250 kbit/s. Nothing took over 30 s.

| Longest wait, s; the light sender's | 12 senders | With the cut | 50 senders | With the cut |
|---|---|---|---|---|
| 200 bytes | 17; 2 | 16; 2 | 19; 3 | 17; 5 |
| 16,000 bytes | 14; 4 | 18; 3 | 23; 12 | 28; 13 |

The two floods of `internal/lab/flood`, on 20 coasts of 200 nodes. These seeds were also used while tuning.

| | Seeds with no violation | Accepted, and over 30 s late | Longest wait, s | Bystanders' p99, ms |
|---|---|---|---|---|
| A town floods its bridges | 20 | none | 27 | 188 to 273 |
| Everyone floods one shelter | 16 | up to 4.5% | 45 | 345 to 856 |

Everything that was accepted arrived, and no light sender or bystander was refused.

In the reference storm of 4,000, p99 on two seeds was 432 and 436 ms before shares and turns, and 432 and 437 with them. With the later rules and
the new directory it was 326 and 325. No run had a refusal or a violation.

## Repeats on a chain of thin bridges

`survey --from 44 --seeds 1 --no-flood --no-weather` has 416 nodes, and bridges from 10 kbit/s. It never drained. We blamed the cap of 10 s on the timeout.
Counting each repeat by its cause showed two other things:

- **Nearly all timeouts were on paths that had never measured a round trip**, though a notice had said that their body was queued: 123 of 128 had none, and 119 had a notice, in one 20 s.
  They allowed 0.8 s for the next notice or the answer, which had to come back through queues of many seconds. Each timeout sent a body and began a look-up.
- **Notices piled up.** By the last offer 4,302 were queued, beside 377 bodies. All of a relay's notices share one turn in a lane, so the fresh ones waited behind the stale.

Now a sender allows twice the foretold wait for the way back, up to 10 s, and a relay holds one notice of each flow. No wait is longer than the longest was before.

| Before, and after | Violations | Drain, s | Bodies on the bridges, MB | Notices there, MB |
|---|---|---|---|---|
| Seed 44 | 501, 114 | never, 91 | 15.4, 5.4 | 7.3, 1.8 |
| Seed 74 | 180, 108 | 113, 51 | 6.8, 5.8 | 1.3, 0.8 |

Of 60 seeds at 40 nodes, 14 failed before and 13 after. 1,500 seeds of the fault search had the same two late ones.

These were tried on seed 44, a commit or two earlier, when it had 486 violations. None was committed.

| Design | Violations; drain, s | Why not |
|---|---|---|
| Only one notice of each flow | 459; 301 | Not enough. |
| Only a longer timeout, kept until an acknowledgement | 133; 138 | 2,535 notices were still queued 40 s after the last offer. |
| Both | 117; 80 | With the next row added, a letter of search seed 8000250 took 30.3 s after a heal. It did not once the longer wait ended with the timeout. |
| And a notice foretells the whole queue's wait | 145; 93 | No gain, and a silent name's trickle was refused. |
| And that, with a cap of 20 s | 97; 54 | With 8.5 s until the next notice, it leaves no slack in the 30 s. |
| And that, with no look-up for a congested name that times out | 108; 68 | A name that had moved would not be looked up for 30 s. |

## What is left

- **Seeds 44 and 74 still fail**, with a p99 of 74 and 62 s against the rival's 8 and 5. Their fullest bridges are over 90% used, and look-ups take about a fifth to a quarter of them.
  A look-up has no notices, so it still repeats at a gap that ignores the queue.
- **A shelter that the checker thinks can take its flood** (seeds 5, 7, 10 and 16). It is offered 30 Mbit/s and takes 16 to 21, so 434 to 4,304 offers are refused with no excuse.
  The longest wait is 14 to 23 s, so some of those could have been taken.
- **A busy sender as a cut begins.** One of five seeds of the busy name's test had one refusal by the rule for all congested names.
- **The first seconds.** Nothing is refused before a rate is known. A cut of 30 kbit/s that is offered a hundred times that has by then accepted minutes of mail.
  Of 13 floods of `survey --nodes 40`, at least seven never drained before the rule for all congested names together, with up to 6,828 messages open. Three still
  don't, with up to 76 (seeds 3, 10 and 33), and 11 have violations.
- **A flooded name's field** gives its width back over two minutes. Until then control traffic was up to twice its usual level in the clinic's network. Mail's own stops within 30 s.
- **Senders that first write during a silence** have no share, and each gets the whole lead.
- **Unknown rates.** Twelve senders of 3,000 bytes, at 20 times what the name's links carry, waited up to 46 s, since its first measurement is too high.
- **A body that goes aside** chooses its downhill hops at random, and has 16. A way round that is longer than that is not found.
