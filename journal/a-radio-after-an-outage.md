# A radio after an outage

## The problem

In the hurricane with hamlets, most late letters crossed a radio of 3 to 10 kbit/s just after a heal. The target is a p99 of 15 s from when the way is up. **It is missed: 24.8 s among 40,000 real processes.**
A log of each packet on the radios showed why letters took 30 to 55 s:

- A slow link sent one parcel at a time, and each answer waited behind a parcel of the friend's. It carried 53 to 60% of its rate.
- Each record crossed in the rush, though the radio had been half idle during the split.
- A return took a poll, an answer, a look-up and a record.
- The queue charged an answer of 40 bytes for 130, and one waited 20 s. So a first letter waited three times.

## What each change gains alone

Simulated: `coast.py --nodes 1500 --keep 100` on seeds 1 to 3, with four groups and starved processors. About 540 letters cross in each. Two seconds of p99 are noise.

| | p99 since the way was up, s | Over 15 s | Late |
|---|---|---|---|
| Before these and the other changes of speed | 49.3; 14.0; 21.5 | 84; 3; 39 | 10; 0; 2 |
| All | 23.5; 10.8; 16.3 | 35; 2; 10 | 0; 0; 0 |
| Without several parcels on a wire that has shown itself two-way | 29.6; 10.3; 18.4 | 59; 0; 14 | 3; 0; 0 |
| Without records that cross ahead | 32.0; 10.8; 17.8 | 52; 2; 24 | 3; 0; 0 |
| Without polls that stand | 27.6; 11.6; 20.5 | 72; 2; 46 | 0; 0; 0 |
| Without the gate's order | 29.0; 8.5; 15.9 | 42; 0; 7 | 0; 0; 0, and a refusal |

The gate's order helps only the fullest hamlet, and may cost a little elsewhere. Letting a gate shed its queue made one letter of seed 1 take 43 s, against 32. No quick test shows that, nor the new try of a sender that has lost its anchors, which ended another wait of 43 s.
With all its mail, seed 2 of 3,000 nodes went from a p99 of 31.8 s and 7 violations to 21.2 s and none.

With the other changes of speed, a storm of 1,000 has 357 ms against 358. `shapes.py radio` on 1,200 has 1.78 s against 1.74, but its mail across radios has 6.1 to 7.3 s against 4.9. That is in the first minute after the cut, and was not traced. Each is one seed.

## What stands in the way

Bytes. A first letter inward takes about 470 on the way in, of which 137 are its certificate. One outward takes 330 there: a record, an answer and a receipt. The slowest hamlet of seed 1 had about 14 letters for its way in at the heal. Their bodies and certificates alone need 18 s of 3 kbit/s, and new mail takes more than half of the link meanwhile.
A sender's certificate cannot cross ahead, since the sender is beyond the split.

## What failed, and wrong guesses

- **Several parcels on every slow link with a known rate** failed the test of a channel that both directions share. So the wire must first show that it is two-way.
- **Parcels of up to 1.6 s in a long queue** were to save 7% in headers. They changed nothing (22.7 and 16.3 s without them), and were removed.
- **Absent names' records in the answers' lane,** as a prototype had them, held up those of present names for 24 s in a hamlet whose power had just returned. They now go last.
- **No price at a gate** changed no figure. **More weight for upkeep** gave 24.5, 9.9 and 18.5 s.
- **A certificate with each first letter to another stub** gained nothing clear, since not every such address shows it. The record that the destination asks for goes ahead instead.
- The link's resends were thought to be the gaps in the rush. They were 3% of its bytes.
