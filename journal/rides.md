# Adverts that ride

After [the first round](fewer-packets.md), a simulated hurricane of 40,000 sent 288 packets a message against an aim of 180. Adverts were 105 of them, and bare answers 83.
**The aim is still missed:** these changes save a ninth. Figures are from the simulator. Hurricanes of 1,000 and 1,600 had towns of 200 and lasted 60 or 70 s,
so their faults weigh more than in the reference run. *Tail* is the mean of the slowest 2%, in ms. Take 30 ms of a hurricane's as noise, and a fifth of its worst 10 s.

## What starts a batch

Each batch was put down to the news that first gave it its haste, in two hurricanes of 1,600 with 257 and 317 packets a message.

| News | Packets a message |
|---|---|
| A landmark's level has leapt, or has fallen from a false peak. Most are leaps at the heal. | 24; 24 |
| A landmark's front | 16; 27 |
| A landmark's withdrawal | 16; 12 |
| A packet has hurried a field | 7; 13 |
| Requests for epochs, and their answers | 10; 11 |
| The tick | 20; 24 |
| Bare answers to urgent batches | 24; 41 |

One waiting packet makes a field wanted wherever its adverts go. So a whole front is urgent and answered, on every link, though each node hears it from several sides.
And the tick sent its own datagram on links that were about to carry an answer or a quick batch anyway.

## What was built

- **Rides.** Whatever news is waiting goes with a ping, or with an answer if it adds at most 6 ms. The tick's news waits one further tick for such a datagram.
  So links that carry mail hear most often.
- **Fewer answers.** An urgent batch asks for none if the friend was heard within 0.3 s, and some other friend has a way of its own to that one. The friend's small field shows that.
  Requests, their answers and a new link's table are still answered. The first round went by the number of links, and tripled a heal's p99.
  That rule also took in a bridge's ends, which is the likely cause.

| Four hurricanes of 1,000 | Packets a message | Other wake-ups | Control B/s | p99 | Worst 10 s | Tail |
|---|---|---|---|---|---|---|
| Before | 290 | 73 | 172 | 420 | 993 | 556 |
| Rides alone | 269 | 78 | 162 | 411 | 916 | 554 |
| Fewer answers alone, also on quiet links | 266 | 71 | 158 | 416 | 1,031 | 581 |
| Alone: a rise goes at once only to friends whom it lifts by 3 nepers | 286 | 72 | 168 | 433 | 1,070 | 588 |
| Those three (fd9a32b) | 252 | 77 | 153 | 417 | 947 | 574 |
| **Rides, and fewer answers except on quiet links** (bcfff5e) | 257 | 77 | 156 | 412 | 903 | 564 |

| Before; fd9a32b; bcfff5e | Packets a message | p99 | Worst 10 s |
|---|---|---|---|
| Four storms of 1,000 | 199; 182; 186 | 395; 399; 397 | 571; 618; 514 |
| Three of `front`, 800 nodes | 229; 201; 207 | 420; 415; 414 | 466; 507; 476 |
| One of `thin` | 182; 161; 167 | 1,067; 1,060; 1,076 | 1,160; 1,172; 1,172 |
| Four storms of 300 at load 40 | 55; 54; 54 | 403; 403; 407 | 581; 579; 558 |

A hurricane of 6,000 went from 351 to 300 packets with a prototype of fd9a32b, and its p99 from 548 to 558. Its three worst 2 s fell from 106, 111 and 88 packets a node and second to 89, 85 and 79.

A wrong guess: that those answers changed no decision. On a quiet link they also find a cut before mail does, which is the likely reason why the worst 10 s of storms grew.

Tables under 100 fields do not wait for a ride. Their tick is too short for one to come, and at half the pace the fine band ended too early: a voltage stayed 1.08 nepers off.

Rides raise the figure for control traffic under load. A calm coast of 1,000 at load 40 went from 19 to 28 B/s at fd9a32b (one simulated seed). An answer to mail that carries adverts counts whole as control,
and other bytes fell by about 4 B/s. The rest is more batches, 0.5 a message for 0.3, probably since a ride waits for no turn and so merges less. A storm of 200 at load 40 went from 88 to 82 B/s. Neither p99 moved.

## What failed

Each is the mean of two hurricanes, against its own base.

| Tried | Packets a message | Why not |
|---|---|---|
| A withdrawal carries its epoch. After a split, a dead field comes back wherever a neighbour's epoch is newer. | 3 fewer | The fronts at the split hardly fell. |
| Epochs spread with the tick, for the same reason | 5 fewer | 14% more control bytes on `thin`. Its tail there was 4% shorter, so it may be worth more seeds. |
| A wave is passed on only if this node lies between the two friends, by their small fields | 6 fewer | Little gain. A batch goes if any one of its fields passes. |
| Fronts are never urgent | 23 fewer alone, and about 4 beside fewer answers | Most of it is the same answers. |
| A leap must be a quarter of the distance, and landmarks' fronts are not urgent | 13 fewer at 6,000, one run | The heal's tail went from 571 to 632. |
| Urgent batches also take quick tokens, with a burst of 3 | 11 fewer | p99 from 468 to 563 |
| 80 ms more between quick batches | 5 more | |
| Only the tick's news rides | 2 more | Tail from 632 to 735, and on starved cores from 1,676 to 1,789 |
| Quick batches are answered where no other friend has a way | 7 more | No shorter tail |
| Every parcel's answer waits 20 ms for a reply | 11 fewer | 17 more alarms |
| No answer to mail on a fast link that was heard within 0.3 s | 4 fewer in storms, 17 in one hurricane | Adverts lose their rides, and the last packet into a cut has no timer. |
| A hurry goes only to friends whom the old level misleads | 3 to 6 fewer | No shorter tail |
| A withdrawal rides to friends who have withdrawn too | 6 fewer | They may ask that way for an epoch for seconds. Not tried on `thin`. |
| A paused packet sets one alarm, where it now looks every 10 ms | 1.6 fewer alarms | Too little |

## What is left

In the hurricane of 6,000, the seconds between faults cost 11 packets a node, which is 132 a message. Letters, copies, look-ups and their answers are 9 of those, and pings with what rides on them 2.
So 180 leaves 48 for all four faults, and at 40,000 nodes only about 25. That needs fewer crossings and copies for a letter, or fields that are not told on every link.

## Two faults that new timing showed

- A search round a faulty relay sent 31 repeats in a row aside, and those follow no trail. Every fourth now goes straight.
- **Not fixed:** a cable that grows does not withdraw a small field that it takes below the floor, until that field next moves. A friend at the rim then keeps the slow way, though a quicker one leads to an anchor.
  `TestTrafficLeavesAPathThatHasSlowed` shows it if its two links are measured in the other order. Withdrawing at the next tick cured that, but took one letter of the street on 32 kbit/s from 28 to 47 s.
