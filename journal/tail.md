# The slowest 1%

Where does the time of the slowest messages go? All figures are from the simulator: one run of commit ce3b929, on a reference
storm of 10,000 nodes and 120 s. It had 98,978 eligible messages, which all arrived, with a p50 of 211 ms and a p99 of 578 ms.

## Method

A temporary build, which was not kept, stamped each message when it was accepted, first sent, whole at its destination, put in the
inbox and read. Each copy also carried, outside the packet, an account of its time in each state at each hop. The copy that
completed the message is the one that counts, and the parts add up to the message's delay.

| Cause | Time that is charged to it |
|---|---|
| Look-up | From acceptance until the destination's record is known. The part that overlaps the sender's sync is charged to the keepers. |
| Link delay | Each hop's nominal delay and airtime. |
| Link loss | The rest of the time from a hop's first try until the packet crosses, on a link that worked. |
| Dead link or repair | Waiting at a link that was truly cut or whose far end was stopped, waiting with no way up, and the time from the first copy until the one that arrived. |
| Disk and keepers | From the offer until acceptance, and from the inbox until the read. |
| Queue | Waiting for a link that worked, or for the sender's window. |
| Resequencing | Whole at the destination, behind an earlier message. |

The account was lost for 6 messages, none of them in the slowest 1%. A look-up is not broken down further, so it includes
the dead links and queues that its own packets met.

## Result

The slowest 1% are 989 messages, with a mean of 834 ms.

| Cause | Mean, ms | Share | Messages where it is largest | Share in the slowest 0.1% | Share in the slowest 1% of the 10 s after the great cut | p99 without it, ms |
|---|---|---|---|---|---|---|
| **Look-up** | **329** | **39%** | 440 | 34% | 25% | **386** |
| Link delay | 218 | 26% | 300 | 11% | 14% | |
| Dead link or repair | 140 | 17% | 140 | **47%** | **45%** | 568 |
| Disk and keepers | 125 | 15% | 104 | 7% | 14% | 501 |
| Link loss | 15 | 2% | 1 | 0.5% | 0.7% | 563 |
| Queue | 7 | 0.8% | 4 | 0.8% | 0.6% | 576 |
| Resequencing | 1 | 0.1% | 0 | 0.2% | 0 | 578 |

The last column takes that cause out of every message and ranks them again. It is arithmetic, and not a run.

**The look-up is the largest cause.** 59% of all messages wait for one, and 88% of the slowest 1%. Most of these look-ups have not
failed: their median in the tail is 266 ms, which is an ordinary long round trip, and only 117 took over 600 ms. A
record's three homes are chosen by hash, so all of them can be far away. Four in five of these slow messages also go to another town.

The storm matters less than one would guess. Only 359 of the 989 were offered in the 10 s after the great cut, and with no dead link
at all the p99 would fall by 10 ms. Repair does own the slowest 0.1%. There its largest part, 27% of all the time, is the wait
to send again after a relay gave up a stranded copy.

## What would remove it

None of these was built, except the first. Spare homes, below, go part of the way to the fourth.

| Design | Gain | Cost |
|---|---|---|
| Ask two homes at once | 26 to 36 ms of p99 at 3,000 nodes. The second home is further than the first, so it helps only when the first fails. | 18% more overhead, and a worse tail under load. See [trade-offs.md](trade-offs.md). |
| Cache records in the sender's town | At most 20 ms of p99. A perfect cache would have answered 57% of all look-ups, but only 32% of those in the tail. | Stale anchors. |
| Send the first message to a home, which passes it on | It saves the way back from the home. The path through a far home is still longer than the direct one. | The sender needs the destination's key to seal the body, and the look-up is what brings it. So it works only for a name that the sender has met. Homes would carry bodies. |
| **Keep each record in every region** | The look-up becomes a short round trip, which overlaps the sender's sync. The p99 could approach 386 ms. | Registrations and the landmarks' shelves grow with the number of regions: from 3 copies to 20, if each town here had one. |
| **Let the application hand over the certificate and anchors with the name,** or ask for the look-up ahead of the message | The same 386 ms, with no more traffic. | It helps only applications that know whom they will write to. |

Only the last two remove the cause. Of them, regional homes need nothing from the user. For the slowest 0.1%, a relay that
gives up a stranded body could tell its sender, who would look the name up again at once in place of waiting for its timeout.

## Spare homes

A record in every town would need about 100 copies at 40,000 nodes: 9 MB into each town at a cold start, and 2.5 MB through each
landmark's own radio links. Spreading those copies over all nodes would fit the memory, but move about 7 GB. Both were left on that
arithmetic. More homes by the same hash need no new protocol, and bring the nearest one closer.

| Run | Homes | p50, ms | p99, ms | `settle_s` | Directory KiB |
|---|---|---|---|---|---|
| 10,000 nodes, 30 s of churn, seed 13 | 3 | 249 | 575 | 17 | 6.0 |
| | **9** | 214 | 512 | 24 | 7.7 |
| | 16 | 203 | 484 | 26 | 9.7 |
| 10,000 nodes, a storm of 120 s, seed 77 | 3 | 212 | 592 | 25 | 7.8 |
| | **9** | 197 | 548 | 29 | 9.5 |
| 40,000 nodes, a storm of 120 s, seed 401 | 3, on an earlier version | 233 | 731 | | |
| | **9** | 223 | 699 | 29 | 11.5 |

The gain shrinks with size, because the nearest of nine is still in another town. Sixteen would gain more, but at 40,000 nodes nine
already bring `settle_s` to 29, for a target of 30: a landmark takes in 1,200 records, often through one 250 kbit/s link.

A relay that tells a sender of a stranded body was not built. It gives the body up after 1.5 s, and on a new path the sender has by
then looked the name up again.

## Airtime in a cable's length

A first message takes 17 ms to go onto a 250 kbit/s link, which is twice that link's delay. The trial (9f4b51f) adds the airtime of
300 bytes to each cable. On the 30 s of churn:

| Bytes | p99, ms | Stretch | Fields |
|---|---|---|---|
| **0** | 512 | 1.246 | 414 |
| 300 | 491 | 1.273 | 393 |
| 600 | 479 | 1.326 | 378 |

In the storm of 10,000 nodes, 300 bytes took p99 from 548 ms to 533, and stretch from 1.217 to 1.257.

Stretch counts delay alone, and is 1.19 at 40,000 nodes for a target of 1.2. So 4% of p99 would cost that target, and it was left out.

## Spare homes after an upheaval

When a tenth of the landmarks go or come back, many spare homes are new and hold no record for minutes, and a look-up that asks one loses a round trip.
Hurricanes at 40,000 nodes showed it: their p99 had risen from about 800 ms to 1,015 to 1,081. Since e3e6c62 no spare home is asked for 3 minutes after such a change.
In a hurricane of 2,000 nodes, that took the p99 of the steady spells from about 560 ms to 425.
