# A hamlet on a half-duplex radio, and gates in large networks

All figures are simulated. Unless marked, a run is `voltmesh-lab radio hamlets --half-duplex --nodes 200 --load 0.02 --seconds 180`, and p99 is the mean over seeds of the p99 of what arrived.
Seeds differ by a factor of two, so two seconds between rows are noise.

## Where the airtime went

A channel of 5 kbit/s has 625 bytes a second, and the hamlet offers one text a second, of 110 bytes. A counter in the parcel's encoder and one in the medium gave, after the first minute:

| Bytes a second, or their time | Before | After | Floor |
|---|---|---|---|
| Bodies, first tries | 157 | 172 | 110 |
| Questions, without certificates | 39 | 36 | |
| Answers | 54 | 39 | |
| Receipts | 48 | 47 | |
| Certificates and records | 48 | 14 | 137 for each new correspondent |
| Repeats, and the look-ups that timeouts cause | 29, and 22 of the records | 5 | 0 |
| Keepers' marks between the two gates | 8 | 10 | |
| **Envelopes** | **385, for 0.87 texts** | **326, for 1.03** | 230 to 290 |
| Preambles, packet headers, line-ups and resends | 81 | 84 | 35 a frame |
| Key-ups, and the waits for a slot and for the friend | 159, with the channel full | 215, with some idle | 75 a frame |

Full frames in runs carry about 460 bytes of envelopes a second, where single frames that were four fifths full carried about 400.
A queueing model of 40 lines with those sizes chose the work. It gave a p99 of 36 s for the old sizes and order, 28 with full frames, 23 with runs of three, 16 with receipts last, and 12.5 with no certificates outward and 4 bytes less a packet.

## Each step

The rows add up.

| Step | Seeds | p99, s | After a minute | Refused, % |
|---|---|---|---|---|
| Before (load 0.05) | 1 to 5 | 45 | 48 | 6.5 |
| Exact sizes, runs of three frames, receipts last, no certificate outward | 1 to 5 | 43 | 44 | 4.4 |
| + senders hear of their answer's wait; a parcel fits what is left of a train | 1 to 5 | 28 | 24 | 2.5 |
| + the second in line goes on after a silent turn; the gates' faults below; two nodes with one station | 1 to 10 | 27.5 | 25 | 1.6 |
| + a frame that the friend's next does not name is lost | 1 to 10 | 24 | 20 | 0.5 |
| + short tags | 1 to 10 | 20 | 16.5 | 0.9 |
| The same | 21 to 30 | 28 | 23 | |
| + trains that have crossed part again; misses do not shorten frames | 21 to 30 | 22 | 16 | 0.6 |

| One thing changed | p99, s | Against |
|---|---|---|
| Runs of one frame; of two | 30; 23 | 24 |
| Receipts share the answers' lane | 27, and 26 after a minute | 28, and 24 |
| Their lane has 1/3 of a body's weight, not 1/8 (20 seeds) | 28 | 25 |

On the five seeds and the load of [the earlier table](trains-and-turns.md#a-hamlet), p99 went from 20 to 56 s to 17 to 28, late letters from 198 to 4, and refusals from 101 to 5, of 1,547. Ten new seeds gave 14 to 34 s, with a mean of 21, and 10 late and 12 refused of 2,256. **The target of 20 s with none late is missed.**
Some of those late letters were resent for 8 to 12 s, on a channel that was not overloaded. Counting an unnamed frame as lost only after two of the friend's did not change that.

**Short tags** are the one trade of safety for bytes: 8 bytes of keyed BLAKE2b in place of 16 of Poly1305, with the argument of [short packets](trains-and-turns.md#tags). They are used only on very thin ways, and only for a peer that has just asked.
The datagram keeps its length, with eight zeros that a thin link leaves out, so old relays, patches and direct envelopes need no change. A member can use up a node's 64 wrong tries a second, which costs its thin mail one timeout.

## What stands in the way

First letters. In the first minute three texts in four are to a new correspondent. One inward brings a certificate of 137 bytes, and both directions spell two addresses, which is 30 to 50 more. That minute needs about as much as the channel has, so a seed that draws a tenth more texts queues for 20 to 30 s.
Where the hamlet has no book from before the cut, each first letter outward fetches a record of 177 as well. The model then gives 21 s in place of 12.5.

| Not built | Gain, reasoned | Why not |
|---|---|---|
| A reply names its destination by the friend's own phrase | 3 to 5% of the first minute | If the friend has given that number away, the wrong address would stay bound. |
| One phrase for both addresses and the head | 2% | Little |
| Shorter requests and answers | 10 to 20 bytes a text | Each part shows an old disk or times the way, and would have to go from the model first. |

## What grew with the network

These showed in a hurricane on 1,200 nodes with seven hamlets, three seeds. Control traffic on the radios went from 22, 10 and 7.5% to 7, 4 and 5, and late letters from 9 to 1. The later runs had only 15% of the mainland's mail.

- **A radio of 10 kbit/s was no gate,** so the whole directory crossed it. The rate under which a link is one now grows with the number of landmarks. Small networks keep [the old one](seeds-that-passed-by-luck.md).
- **A heal made the whole mainland a stub for 3 s.** The hamlet's gate counts its own landmark a moment before the other gate does. If that passed a power of two, it was the heavier side, and every gate opened. A side that is little heavier must now stay so for 3 s.
- **A stale tie ended a stub for half an hour,** for two hamlets in 21. A landmark outside had parted with no word, and was taken for an old one that leans on the stub's book. It is now asked.

In `shapes.py radio` at 1,000 nodes, on five seeds, the slowest letter took:

| | Seconds |
|---|---|
| Before (first seed) | 39 |
| A gate lets a repeat cross after an answer, or if only a question has | 19; 6; 11; 11; 12 |
| + half the timeout on very thin ways | 14; 6; 11; 8; 12 |
| The same with four groups | 11; 9; 8; 12; 18 |
| + answers retrace a question that came by a thin way | 12; 12; 8; 8; 17 |

The last is within noise there. It is for hamlets with no landmark of their own, whose old addresses lead nowhere for about 10 s after the cut. That time is the largest part of the slowest letters at 4,000 nodes, and was not shortened.
One letter of that run (seed 702, four groups, 15% of the mainland's mail) took 40 s. Its destination's hamlet was out of reach for 14 s, its sender's was cut off just then, and the answer went to the sender's old anchors. Footprints last a second, which two radios outlast.

Two new seeds at 1,000 nodes with all their mail had no violation, and a p99 of 8.2 and 3.1 s across radios. In the first, mail that crossed none had 316 ms, against 313 with no cuts. A new seed at 4,000 nodes in one group, with 15% of the mainland's mail, had none either: p99 6.6 s, and 4.5 after a minute.

**Two radios in series** had 2 late letters of 775, in one seed of three at 500 nodes. The inner hamlet's gate noticed the cut last, and several of its homes became landmarks meanwhile. They copied the outer hamlet's books across their own radio, so their page took 20 s to reach the mainland. That was not fixed.

## Wrong guesses

- Fuller frames were expected to do most, and alone did little. Senders timed out after 10 s, and their repeats and look-ups took all that was gained.
- Runs of frames made a lost one wait two rounds, up to 12 s, for its resend.
- Taking an unnamed frame for lost at once stopped four nodes that share a channel and cannot hear each other. A frame that arrives after all now turns that rule off for a minute. Their first text still takes about 120 s, where it took 70.
- Exact sizes on every thin link made a large letter on a fitful wire later, with 18 of 64 dice against 13. Only half-duplex radios have them.

## The search's late links

`search --aim links` has 35 late seeds of 600 from 601200000, and no loss or wrong answer. Of ten that were shrunk, none has a serial radio or a gate. Each has a wire whose delay jumps to between about 3 and 16 s, or whose rate falls to 2.4 or 4 kbit/s while its ends believe the old one. They were not fixed. The bytes of seed 601200578, for one, do not force it.
