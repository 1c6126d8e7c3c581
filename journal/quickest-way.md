# The quickest way, escorts, and what is left of the wait

**Problem.** Near p99 of a storm of 2,000, a letter took 419 ms against a floor of 270. Paths longer than the least took 109 of those, and the sender's note 24.

Figures are ms from single runs of the simulator, with 1,000 nodes for 60 s, unless they say otherwise. *Tail* is the mean from the 97.5th to the 99.5th percentile. Take 5 ms of it as noise, and 10 of p99.

## Where the longer path comes from

The guess was [the way past an anchor](far-letters.md). To test that, the voltages of settled networks were written out, and three crossings of 130 bytes were walked on them by other rules.

| p99 of the walk | Coast of 1,000 | Of 2,000 | `social` |
|---|---|---|---|
| The strongest current, to the strongest anchor | 292 | 322 | 483 |
| The answer retraces the question, and takes every short cut that a field shows | 303 | 326 | 517 |
| The friend's voltage, less a short packet's time on that one link | 291 | 317 | 477 |
| The quickest way uphill, in small fields only | 289 | 321 | 480 |
| In landmarks' fields only | 277 | 293 | 464 |
| In both, and to the quickest anchor | 270 | 274 | 436 |
| The same, if the anchors' distances from their node were known | 264 | 274 | 409 |
| The same, by all three anchors at once | 256 | 262 | 374 |
| The best path | 250 | 256 | 333 |

So on the coast it was mostly the measure, and only on `social` the anchor. A neper stands for about 5.5 ms on an uplink, 2.2 on a radio and 0.9 on fibre. Changing a cable's length had hurt under load.

## What was built

- **Transits.** A landmark's advert also says how long a short packet needs. An awaited one is aimed at one anchor, and takes the quickest link uphill, so a stale figure cannot make a circle. Bodies and receipts follow the current.
  Transits cause no advert, and add up to a tenth to the adverts' bytes.
- **Escorts.** The first hop gets the note and the request together, and sends the request on once it has synced. The model has a double if a request outlasts its token. If that friend's disk hangs, one letter pays a timeout.
- The second copy of an escorted note waits for the next batch. A stand-in is acknowledged after 350 ms and not 200, which spares far letters a crossing. A hedged look-up carries the rider.

| Storms, means of seeds 71001 and 71002; each row adds to the last | p50 | Tail | p99 | Bytes a letter | Packets of mail | With acknowledgements and pings |
|---|---|---|---|---|---|---|
| Before | 163 | 384 | 399 | 9,250 | 53.8 | 122.5 |
| Escorts | 158 | 381 | 399 | 9,240 | 53.0 | 120.5 |
| **Transits, and the three small changes** | **155** | **366** | **375** | 9,270 | 52.5 | 119.2 |
| Races to anchors within 12 ms of the nearest | 155 | 361 | 375 | 9,540 | 53.4 | 122.4 |
| Or within 25 ms (3794680) | 155 | 357 | 369 | 9,650 | 53.8 | 124.2 |

Transits alone took p50 and the tail to 161 and 377, and the tail at 2,000 nodes from 404 to 386. The two waits alone save 1.3 packets and 120 bytes. The hedge's rider was within the noise.
At load 40, p99 went from 380 to 369, and at load 48, with races, it stayed at 438. On 200 real processes at four times the load, three alternate runs had p50 116 to 123 and p99 353 to 406 before,
and 109 to 112 and 330 to 351 after. Those cores were shared with other work, and the later program has other changes too. A town that was half 891f273 broke no promise.

**Races lost narrowly.** A far packet forked where the ways to its anchors part, and the first copy to reach a node went on. That takes 9 ms from a storm's tail, 13 from that of `social` and 28 from that of `front`.
It costs 5 packets and 380 bytes a letter, and packets are what fills the processors in a hurricane. They are in 3794680, and were removed after it. [A cheaper form](races.md) came back later.

## What else failed

| Guess | What happened |
|---|---|
| Tell a transit when it has moved by 6 ms or a tenth. | About 1.3 ms a crossing after a cut, and 35% more control bytes on `social`. |
| Aim only over links that are under 10% used. | p99 at load 40 was 384, against 368 with no such rule. |
| Raise the ration of far packets fifteenfold. | 2 ms of the tail at 2,000 nodes, for 0.4 packets. |
| Send the first look-up twice as well. | 2 ms more, for 0.9 packets. The two gain nothing on `social`. |
| Escort a first letter's whole body. | 1.5 ms of p50. Its first hop would not follow the current. |
| Escort bodies of under 64 bytes, which have no draft. | The quick tests pass, but such mail would never follow the current. So a short letter is a little slower than a longer one. |
| With `ask_first = false`, send far bodies and look-ups twice. | With transits, p99 254 became 245, for 1.1 kB and 4.5 packets. |
| Introduce a sender by its bare key (reasoned). | About 9 ms of p99. But any member could then learn what a node has had from any name. |

## What is left

Unseen seeds 88001 to 88003, on fd9a32b without races. That has others' changes to adverts and heals too. The floor is for three crossings and no look-up. Every row misses its aim but `front`.

| | Storms of 2,000 | The same, not asking first | `social` | `slow` | `front` |
|---|---|---|---|---|---|
| p99 before | 476; 471 | not run | 735 | 737 | 450 |
| **p99** | **435; 446** | **281; 289** | **710** | **772** | 452 |
| Over the floor | 1.37; 1.37 | | 1.79 | 2.71 | 1.49 |
| The aim | 1.3 | 240 | 1.6 | 1.6 | 1.6 |
| **Mean near p99** | 441; 451 | 288; 293 | 720 | 930 | 453 |
| Least delay, with the look-up and keepers | 219; 242 | 95; 100 | 328 | 132 | 207 |
| Longer path | 69; 66 | 43; 32 | 180 | 68 | 67 |
| Airtime | 93; 100 | 91; 102 | 43 | 80 | 105 |
| Queues | 9; 8 | 3; 2 | 2 | 11 | 8 |
| Resends on a link | 10; 9 | 23; 29 | 35 | 12 | 11 |
| Dead links | 7; 4 | 9; 9 | 42 | 27 | 24 |
| Syncs | 20; 20 | 12; 13 | 20 | 27 | 20 |
| Repeats by an end | 12; 2 | 11; 7 | 29 | 157 | 10 |
| Held at an end | 2; 1 | 2; 0 | 41 | 417 | 0 |
| **Mean near p50** | 173; 177 | 122; 124 | 387 | 162 | 157 |
| Least delay | 88; 90 | 59; 56 | 250 | 84 | 80 |
| Longer path | 18; 18 | 9; 11 | 79 | 12 | 15 |
| Airtime | 42; 41 | 36; 38 | 34 | 38 | 36 |
| Syncs | 20; 20 | 14; 14 | 20 | 20 | 20 |
| All else | 6; 8 | 5; 5 | 4 | 8 | 6 |
| **Mean of the slowest 1%** | 543; 525 | 468; 418 | 1,106 | 1,564 | 533 |
| Delay, airtime and syncs | 470; 464 | 288; 272 | 556 | 262 | 409 |
| Queues, resends, dead links, stranded | 54; 33 | 83; 61 | 88 | 53 | 95 |
| Repeats, and held | 19; 28 | 97; 85 | 462 | 1,249 | 28 |

- **Storms.** In the first, the way out takes 151 ms, the answer 120, the note and request 146, and the destination's copy 24. The way out is longer since it passes a landmark and carries a certificate.
  Of the slowest 1%, 46% and 31% were offered within 3 s of a mass cut, while fields and transits are stale.
- **Not asking first.** The look-up takes 67 ms, and the body's airtime 74. Only fragments would shorten that, and they add packets and have hurt under load.
- **`slow`.** Of its 40 slowest letters, 36 have an end that started under 2.5 s before. A node waits 2 s for friends that are still dark, since any of them might show its disk to be old. No change on the way can move this p99.
- **`social`.** Of its 46 slowest, 17 are of that kind, and 16 follow the mass kill. The longer path is mostly the anchor's, as above.

## Bytes

The aim of 6.5 kB beside the body is missed: 9.3 in a storm, and 6.7 at load 40. Counters in the encoders, with races, gave:

| Bytes a letter; packets | Storm | Load 40 |
|---|---|---|
| IP, UDP and the link, at 55 bytes a parcel | 2,820; 51.4 | 2,210; 40.2 |
| Bare acknowledgements | about 1,800, by difference | 1,020; 19.3 |
| Bodies on their way, sealed and addressed | 1,820; 5.5 | 1,710; 5.1 |
| Copies, and keepers' replies | 1,800; 19.2 | 1,680; 16.9 |
| Look-ups and introductions | 1,150; 7.4 | 420; 3.0 |
| Questions, answers and requests | 980; 14.4 | 680; 13.4 |
| Receipts | 290; 4.9 | 260; 4.8 |
| Second copies on radios | 140; 1.6 | 20; 0.3 |

Two fifths are headers and acknowledgements, which go only with whole packets. Shorter receipts, and no anchors on packets that retrace, would save about 150 bytes (reasoned), and were not built.
