# Serial radios under faults

The search draws no serial radio that overhears and collides, so trains, turns and short tags had met few faults. A throwaway test played about 5,000 simulated networks on such a channel, at 2.4 to 9.6 kbit/s with up to 15% loss.
They were 2 to 8 friends, a ring, a mast with leaves, radios in series, and a bridge between two villages. Texts and files went on through one fault: a restart of one node or of all, a power cut, a lost or old disk, new keys, a cut, a pause, or repeated and reordered frames. 500 had an airtime of 10%.

None had a loss, a double, a wrong peer or a crash. Two stalls showed once it measured **for how long the channel was silent while mail waited.** Figures are simulated unless marked.

## A retry that never came

Each rise of a medium's wait put a keeper's retry off by as much, and no fall brought it back. The wait rises with every burst of frames, so the repeats of the node's own correspondents kept the retry away. One lost segment stopped all mail to and from a node for 31 minutes.
Now only a rise above the highest so far counts. Over 1,500 networks the longest silence went from 220 s to 70, the slowest letter from 1,499 s to 1,059, and the means did not move.

## Timers of eleven minutes

A leaf takes each of its mast's sessions for a node, so it counted 11 stations where there were 5. The longest wait grew with the cube of that. After a file had kept the channel busy, a lost piece or receipt waited 11 minutes.

| The wait is at most a patience for each of | Mast with leaves, 150 runs: mean silence; longest; mean of the slowest letter, s | Ring of eight: texts a minute with 1; 4; 32 under way |
|---|---|---|
| The other stations | 42; 470; 366 | 9.9; 12.6; 11.8 |
| The node's links | 2; 90; 422 | 9.8; 12.3; 11.2 |
| Those, or two | 6; 130; 347 | 9.8; 12.3; 11.2 |
| **Those, or three** | 10; 140; 342 | 9.9; 12.6; 11.6 |

Waking a sender while the wait fades was tried first, and took the mean silence of 900 mixed networks only from 13 s to 11. Sweeps and keepers have fixed their times by then too. They still do, so 1 in 100 networks with files is silent for about three minutes in all.

## Wrong short tags

A repeat had a long tag, but still asked for short ones, so a node whose tries were used up could open no answer. It now asks for none until five minutes after the last wrong tag. That changes no byte unless one comes. Answering each repeat with a long tag would have cost a timeout for every step of every letter (reasoned).

## A rationed radio

When only one end is short of airtime, the other's probes of its keeper are answered from that end's allowance. A catch-up of 21 kB took nearly two hours at 10%, with a key-up of 400 ms. Spacing those probes by a packet's cost in airtime gained nothing over 500 networks (750 s against 738 for the slowest letter), and was dropped. Neither end knows the other's allowance.

## Real processes

Four friends ran through four direwolves at 9,600 bit/s, before these fixes, once each.

| | Seconds |
|---|---|
| A file of 50 kB is accepted; read; delivered | 383; 464; 467, with sound on the air for 306 |
| Three texts under way are all delivered after a restart of the sender; the destination; a third friend | 141; 97; 23 |
| The same after the destination's lost disk; the sender's | 331; 336 |

All 15 texts came once and in order.

## The targets that stay missed

| Target | Measured | Cause |
|---|---|---|
| A file in about its airtime, which is 73 s at 5.5 kbit/s | Four friends: 306 to 355 s, and 218 to 240 kB. Two: 144 s, and 78 kB. | The channel is full. The file crosses three times as copies, at 64 kB each with headers: to each of the sender's keepers, and to the destination's second. Only copies that fit one frame share a common text. Pieces that time out go whole, which adds 12 to 20 kB. |
| The same through direwolf | 464 s real, and about 500 simulated | Besides, a turn carries one piece of 816 bytes, and its reply takes another key-up. |
| 12 bytes in 600 and 6 frames | Real: 856 in 8. Simulated, with no applications: 747. | Four copies and their replies are 531 of the 747, and [two clients wait for those](fewer-frames.md#what-is-left). The dated log adds 85 (771 before bf7abae3), since [a batch with a local row needs a nonce of its own](a-home-with-no-terminal.md). |
| 350 bytes for a hamlet's text | 539 before short tags, which save 32 | [Three frames, four tags and asking first](trains-and-turns.md#a-hamlet) |
| A half-duplex hamlet's p99 of 20 s | 14 to 34 | [First letters fill the first minute](a-half-duplex-hamlet.md#what-stands-in-the-way) |
| No late seed in `--aim links` | 35 of 600 from 601200000, none with a wrong answer | Of 29 that were shrunk, 12 have a delay that jumps to 3 to 18 s one way, which a letter's exchanges in series multiply (reasoned). In the other 17 a wire falls to 2.4 to 8 kbit/s, unknown to its ends. Their letters total 1 to 15 kB, so bytes may force a few, and not most. The code behind those was not traced. |

## Two suspected regressions

- **Two large towns' first letter** did not get slower with de82689f. Over 12 seeds, the slowest letters took 15.3, 13.3 and 12.7 s just before it, and 13.3, 10.5 and 8.7 s now. The towns' books take up to all of the radio in both, and any change of timing draws the dice again.
- **Four nodes that cannot hear each other** take a median of 113 s for a first text, over 48 seeds at 2.4 kbit/s, and 70 without `passedOver`. Each link there takes itself for a pair, and so resends a frame that only waits behind the others. At 1 and 5.5 kbit/s it makes no difference. That medium is the tests' own, with an address for each friend, and the rule saves a hamlet 4 s of its p99. It stays.

A status on a shared channel counts other nodes' frames in `bad_packets`. That was left.
