# The wait's last accounts

These are the simulator's figures for 62be7c1, on seeds that nothing was tuned on. Each is one run, with the simulator's own seed at 1. Times are ms. No run broke a promise or refused an offer.
Real processes and the hurricane of 40,000 are in [the measurements](../docs/measurements.md).

    harborline.py --nodes 2000 --seconds 60 --seed 98101 --out S     # also 98102 and 98103
    shapes.py social --nodes 1000 --seconds 60 --seed 98104 --out S  # front has 98105, and slow 98106
    harborline.py --nodes 1000 --seconds 20 --load 40 --weather churn --seed 98107 --out S
    harborline.py --nodes 500 --seconds 60 --load 40 --seed 98108 --out S
    voltmesh-lab sim S --stories 100 [--unasked]

The floor is the p99 of three crossings on the best path, with syncs, losses and the destination's copy. It has no look-up. Each version ran under its own lab.

| p99 | 891f273 | Now | Floor | Over the floor | Aim | |
|---|---|---|---|---|---|---|
| Storms of 2,000 | 553; 564; 627 | 408; 416; 422 | 299; 326; 319 | 1.37; 1.28; 1.33 | 1.3 | Two miss, by 20 and 8 ms |
| The same, with `ask_first = false` | | 262; 268; 289 | | | 240 | Miss, by 22 to 49 |
| `front` | 643 | 399 | 297 | 1.34 | 1.6 | Holds |
| `social` | 1,170 | 686 | 393 | 1.74 | 1.6 | Misses by 57 |
| `slow` | 1,965 | 915 | 334 | 2.74 | 1.6 | Misses by 381 |
| Load 40: churn; storm | 475; 575 | 437; 405 | | | No worse | Holds |

The storms' p50 is 173, 179 and 175, against 222, 229 and 226 for 891f273. Without asking first it is 122 to 126.
[The baseline](baseline.md), 37ae2ed, does not ask first. On the first storm it has p50 193 and p99 554, with 403 packets a letter against 205 now.

## Where the time goes

Each letter is followed back from its reading, through every packet and sync that it waited for. These are means from the 98.5th to the 99.5th percentile.

| By cause | Storms | Not asking first | `social` | `slow` |
|---|---|---|---|---|
| Least delay, with the look-up and keepers | 209; 233; 217 | 88; 95; 95 | 300 | 191 |
| Longer path | 68; 68; 65 | 29; 35; 36 | 215 | 90 |
| Airtime | 85; 80; 89 | 86; 89; 94 | 44 | 113 |
| Queues | 3; 3; 5 | 2; 2; 2 | 2 | 27 |
| Resends on a link | 12; 8; 12 | 28; 25; 25 | 11 | 20 |
| Dead links, and no way at all | 6; 3; 10 | 8; 6; 8 | 50 | 14 |
| Syncs | 20; 20; 20 | 14; 13; 12 | 20 | 23 |
| Repeats by an end | 7; 3; 5 | 6; 4; 16 | 25 | 175 |
| Held at an end | 1; 0; 5 | 3; 0; 6 | 36 | 339 |
| **All** | **413; 418; 428** | **265; 269; 294** | **703** | **992** |

| The same, by step | Storms | Not asking first | `social` | `slow` |
|---|---|---|---|---|
| The look-up, and its rider or the question | 132; 143; 146 | 45; 58; 66 | 258 | 441 |
| The answer | 115; 119; 118 | 0; 1; 2 | 175 | 187 |
| The sender's copy, and the request or the body | 142; 133; 139 | 193; 186; 200 | 230 | 275 |
| The destination's copy | 24; 23; 25 | 27; 23; 25 | 41 | 89 |

Near the storms' p50, the mean of the three is 176: least delay 89, longer path 17, airtime 40, resends 7, syncs 20, and all else 2.

## What was tried against each miss

**Storms.** Of the slowest 1%, 21 to 32% met the first 3 s of the mass cut, and 4 to 35% those of the heal. Near p99, though, dead links, repeats and holds add only 6 to 20 ms. The rest is what a far letter costs in a calm.

| Part | Built | Failed, or left out |
|---|---|---|
| Least delay | [Riders and drafts](overlap.md), [escorts](quickest-way.md) | [More books, or better placed ones](first-letters.md); a lease |
| Longer path | [Transits](quickest-way.md), [races](races.md) | [Other cable lengths](far-letters.md), which hurt under load; fresher transits; a quicker rule in small fields |
| Airtime | [Shorter forms](overlap.md) | An introduction by a bare key, which would tell strangers too much |
| Resends | [Far packets cross radios twice](far-letters.md) | A larger ration, and look-ups twice: 2 ms each, for more packets |
| Dead links, repeats | [Scouts and the alarm](dead-links.md); [footprints, tethers and hedges](adrift.md) | An early repeat of the question |
| Syncs | | Each of the four guards a promise, and [no way to overlap more of them was found](overlap.md) |

The longer path is the only part that is both large and not forced. A packet heads for an anchor until it meets its destination's field, so wider fields would shorten it, at a cost in state and adverts.

**Not asking first.** The body alone takes 177 to 191 ms: 53 of least delay, 28 to 32 of longer path, 71 to 77 of airtime and 18 to 23 of resends. It follows the current, and each relay has all of it before it sends any.
[Fragments](not-asking-first.md) gained 8 to 35 ms in a prototype, and hurt under load. [Second copies](quickest-way.md) gain 9 ms, for 4.5 packets and 1.1 kB a letter. The aim would need about both, and neither was kept.

**`social`.** The longer path is 215 ms, nearly four times the miss. It is [mostly the way past an anchor](quickest-way.md). Races and the small fixes beside them took 13 ms from the tail.
A walk on settled voltages says that anchors which state their distance would gain 27 ms, and all three anchors at once 62. The first changes every address, and the second adds packets to every letter. Neither was built.
Of the 46 slowest letters, 19 have an end that had started under 2.5 s before, and 13 met the mass kill.

**`slow`.** Of the 40 slowest letters, 32 have an end that had started under 2.5 s before. The other 8 were offered within 6 s of the blackout's start.
A node that starts [waits up to 2 s](adrift.md#the-restart) for friends that are still dark, since any of them might show its disk to be old. Where power returns house by house, many do. A question that finds no answer then waits 0.8 s for its repeat.
Those holds and repeats are 514 of the 992 ms, which is more than the miss. The wait guards a promise, so it stays, and no change on the way can meet this aim.

## Real processes, and 40,000

| New seeds | Aim | Measured | |
|---|---|---|---|
| Storms of 1,000 real processes, at c2e35c0: p50; p99 | 145; 380 | 145, 152, 147; 355, 425, 404 | Two miss |
| Three others at 548e53e, on a busy host | | 174, 159, 155; 623, 412, 414 | Miss |
| Hurricanes of 1,280 real processes, at 3af4853: p99; its worst 10 s | 500; 1,200 | 520, 496, 416; 1,058, 867, 1,303 | One misses each |
| The simulated hurricane of 40,000, at f270e18: the same | 660; 1,000 | 655; 986 | Holds, narrowly |

The busy host's storms came first. The lab's relay was late with 2 to 17% of their packets, and 891f273 had 1,600, 783 and 735 there. So the storms were played once more, on new seeds.

Real processes give no account of a letter. So the four scenarios that miss on a quiet host were played again with `sim --nodes-per-core 40 --stories 100`, at c2e35c0.

| | Storm 990902 | Storm 990903 | Hurricane 990401 | Hurricane 990403 |
|---|---|---|---|---|
| p99: real; simulated | 425; 384 | 404; 387 | 520; 468 | 416; 400 |
| Its worst 10 s | 966; 1,034 | 604; 419 | 1,058; 935 | 1,303; 1,323 |
| Near the simulated p99: least delay | 177 | 173 | 160 | 158 |
| Longer path | 50 | 50 | 62 | 58 |
| Airtime | 73 | 68 | 72 | 69 |
| Queues, resends and dead links | 26 | 9 | 21 | 23 |
| Syncs | 17 | 16 | 13 | 15 |
| Repeats by an end | 12 | 23 | 17 | 5 |
| Held | 33 | 48 | 127 | 82 |

In both simulated hurricanes the worst 10 s are the restart's. The real p99 is 16 to 52 ms above the simulated one, which is about the size of the misses. That difference was not traced.

Near p99 at 40,000, the 659 ms are: least delay 398, airtime 111, longer path 83, syncs 23, resends 22, and all else 23. Its two worst windows are the restart (981) and the heal (986).
It sends 262 packets a message, against an aim of 180. [fewer-packets.md](fewer-packets.md#at-larger-sizes) has their causes.
