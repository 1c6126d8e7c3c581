# Races again, and four small faults

**Problem.** After [the quickest way](quickest-way.md), a storm's p99 was still 5 to 8% over its aims. A gain could cost only about 1% more packets.

Figures are ms from the simulator, on d95c0f7 with switches, unless they say otherwise. Storms are `harborline.py --nodes 1000 --seconds 60`, as the mean of seeds 971001 to 971004.
Each run ended at most 4 s after its last row. *Tail* is the mean from the 97.5th to the 99.5th percentile. Take 3 ms of it as noise, and 6 of p99.

## What the stories showed

The hundred slowest letters of a run (`sim --stories 100`) were sorted by the packets that they waited for. Half had the usual six, and a quarter met the cut or the heal. These faults showed:

| Fault | Fix | Evidence |
|---|---|---|
| A far request crossed every radio twice but the first, where it is inside its escort. A loss there also costs most, since that acknowledgement may wait for a reply. | The escort goes twice too. | 3 of 21 stories near p99 had lost 50 ms or more on that hop. |
| After a cut, a small field stays broken until a packet needs it. The look-up that found this out waited about 150 ms for its hedge. | It hedges as soon as the field recedes. | Of five such letters, two went from 406 and 645 to about 245 and 370. Three did not change. |
| Any datagram of a sender passed for its question. So a draft that overtook the rider left that unanswered. | Only a request with more than drafts counts. | Two letters of two pieces went from 473 and 458 to about 375 and 300. |
| A packet that retraced another left no footprints. So the request after a question took the strongest current, though a quicker path had just been proved. | Replies leave footprints, three times in a row at most. | Nothing in a storm. In [a blackout](bugs/a-live-landmark-counts-down.md) the tail went from 585 to 571, and the worst 10 s from 2,065 to 1,676, on one seed. |

## Races

| | p50 | p90 | Tail | p99 | Packets of mail | Acknowledgements and pings | Bytes a letter |
|---|---|---|---|---|---|---|---|
| Before | 154 | 284 | 402 | 420 | 53.8 | 57.2 | 9,340 |
| The first two fixes | 154 | 282 | 397 | 414 | 53.9 | 56.9 | 9,370 |
| All four | 154 | 283 | 397 | 412 | 54.0 | 57.1 | 9,350 |
| And every far signal races | 154 | 278 | 392 | 409 | 54.6 | 58.1 | 9,510 |
| The same, and rivals also cross radios twice | 154 | 277 | 390 | 407 | 56.5 | 58.3 | 9,780 |
| Signals and introductions race, beyond 1.1 times the landmarks' mean distance | 154 | 278 | 387 | 401 | 54.6 | 58.4 | 9,550 |
| **The same, and the packet itself is never dropped on its way** | **153** | **278** | **388** | **404** | 54.7 | 58.6 | 9,560 |

That is 3.5% of the tail for 2.3 packets of 183, or 1.3%. With adverts, which vary from run to run, the count rose by 1.9%.
A race is cheap since it takes the place of the second copies on radios, and the replies retrace the winner for nothing.

In 3794680 the second copy to reach a node was dropped, whichever it was. Two that climb different fields can cross one link in opposite directions, and would then both be dropped (by reading).
Now only a rival is. No rival starts at a node whose lag is 4 ms or more.

| Before; after all of it, one run each | Tail | p99 | Packets a letter, of all kinds |
|---|---|---|---|
| `social` | 705; 692 | 741; 734 | 276; 278 |
| A storm at load 40: 400 nodes for 30 s | 303; 299 | 316; 312 | 54.4; 54.9 |
| Another: 600 nodes for 24 s | 584; 558 | 685; 648 | 67.8; 68.6 |
| A hurricane of 1,000, with 40 nodes to a core at a strain of 9 | 4,932; 4,832 | 5,470; 5,346 | 199; 200, of which mail has 67.8; 67.4 |
| A storm of 200 on one core that is 98% busy, four runs | | 940 to 1,029; 936 to 1,068 | |

200 search seeds passed. Of 16 survey seeds of 120 nodes, 973005 was late before and 973008 after, both by refusals in a flood. The second's scenario fails under one of seven other simulator seeds, both before and after.

200 real processes, a quarter of them 891f273, gave no wrong answer in three runs. They had one core, which other work shared, and every run had late mail. So had one of two runs of the earlier program. Those runs say nothing about speed.

## What failed

| Guess | What happened |
|---|---|
| Draft bodies of any length. | Nothing. Under 2% of these letters are below 64 bytes. |
| Four times the ration of far packets, for the farthest only. | Nothing, on two seeds. |
| A landmark sends the introduction before its answer. | 1.7 ms of the tail, but the queues on that leg fell by only 0.2, so it is noise. |
| Ask the anchor with the least transit, by the quickest links. | 0.3 ms of p50, and nothing of the tail. |
| In a small field, take the friend's voltage less the packet's time on that link. | 1.4 ms of the tail, and p90 rose by 1. |
| Send a copy to its keeper during the own sync, for 5 ms at each end (reasoned). | A friend could then hold more than the disk after a plain power cut, which is the sign of an old disk. |
