# Landmarks and names

All figures are from the simulator, one run each. Homes and registration have since been [replaced](local-names.md).

## How many landmarks, with nobody told the size

| Option | Result |
|---|---|
| Promote on holding too many small fields | Not built. The fields must first grow too large, which is the flood to avoid. |
| Promote while (landmarks below me) × (my rank) < 2.25 | Not built. A count lags the election, and a lag of 1 s would double the landmarks. |
| **Estimate the size from the 24 lowest ranks** | 291 landmarks at 40,000 nodes, for a target of 300. 58 at 1,000 for 47, and 135 at 10,000 for 150. |

- The first few ranks give a rough estimate. Nodes that it turned away lost their turn, and elected a second wave 6 s later. They now keep it for 3 s.
- A cut-off piece remembers the larger size for 10 minutes. The first version remembered only with 24 landmarks, and a corner of a
  256-node grid took the count from 22 to 32. It now remembers any estimate that held for 3 s.
- A landmark's ID is new for each term. So an ID that is still heard still has its records, and nothing is refreshed to find out.

## Sizing a small field

The first guess is the distance to the furthest anchor, less 1 neper. At 40,000 nodes that settles at 760 to 780 fields a node.

The first version widened whenever an anchor was silent. It failed on real processes: see
[overload-of-processors.md](overload-of-processors.md). The first node that a field does not reach now says so. The hello carries
the field's untold voltage along with it, so that answer is never just early.

## Registration

Wrong guess: 30,000 records of 233 bytes are no load. On a chain of towns with 10,000 nodes, they all took the strongest link of
each cut, ahead of everything else, and their retries piled up.

| Step | Nodes settled after 56 s | Packets held |
|---|---|---|
| At first | 9% | 83,000 |
| A lane of their own, repeats merged at relays, nearest home first, and prices | 87% | 6,700 |
| A price ceiling that grows with the queue (all nine links of a cut had stopped at one cap) | 91% (at 57 s) | 3,900 |

That chain did not settle within the lab's 90 s. A node now hurries only until one home has its record, and `settle_s` no longer waits
for a moment with no advert anywhere. It then took 88 s, and 55 s once spare homes paused for longer. The first record of each node is
still too much for its cuts.

Leisure has a price. A home with an old record answers with it, so a sender that doubts an address asks any of the three, and not
always the nearest.

## Retiring

On Aachen, pieces that had elected their own landmarks were joined again, and those all retired 8 s later. Their nodes had no address
for another 14 s, and one message took 39 s. In storms of 100 s at load 1:

| Retire after | Slowest resume, s | Worst 10 s p99, ms | Packets, millions |
|---|---|---|---|
| 8 s (two seeds) | 25 to 28 | 8,500 to 10,700 | 4.4 to 4.5 |
| 40 to 80 s, at random (five) | 9 to 15 | 3,000 to 4,300 | 5.6 to 6.0 |
| **40 s** (six) | 8 to 11 | 2,900 to 4,400 | 4.7 |

Each landmark that dies alone costs a wave of its own, so spreading them out is worse. The last two rows also widen a field faster when
its node has no address. One run in each still had a late message, of 7 KB in the first. Its sender had measured a very slow path, and
looked the name up again only when that long timeout ended.

## Look-ups

First contact is the tail: at 40,000 nodes the median is about 200 ms and the p90 500 ms. A look-up first asked one home and then
all three, twice. An answer is three times the size of its question, and that choked a thin link ([partitions.md](partitions.md)).
It now asks one home at a time.

A first message can't travel with its look-up, because it must be sealed to a key that the sender does not have yet.

## Sealing

HPKE in the standard library has no sender authentication and draws its own randomness, which the simulator could not repeat. A key
from the two certified X25519 keys gives both, for one public-key step at each end. Neither gives forward secrecy against a stolen
receiver's key.

## A lone anchor

With one anchor for every node ([trade-offs.md](trade-offs.md)), some nodes stayed out of reach for good: voltages had drifted
within the dead band until the field no longer reached the anchor, and nothing told its node. A node with one anchor now says hello
every 6 to 12 s. On that variant, 16 late resumes became none. Seed 851 of the fault search then showed the same with two anchors.
So an anchor that loses a field now tells its node, by way of the friend who withdrew it.
