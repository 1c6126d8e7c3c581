# Overlapping the steps of asking first

**Problem.** Near the median of a simulated storm of 1,000, a letter's 200 ms were six steps in a row: look-up 31, question 36, answer 38, the sender's note 22, body 52 and the destination's copy 20.
The rule needs only the three crossings and the two copies, and none of those needs the body.

All figures are from the simulator with 1,000 nodes, in ms, unless they say otherwise. Take 15 ms of p99 as noise.

## Each change

Storm, means of seeds 61003 and 61004, which were not used before. All rows have the short forms, and scouts round dead links.

| | p50 | p90 | p99 | Overhead, bytes a letter |
|---|---|---|---|---|
| Neither | 191 | 346 | 493 | 8,659 |
| Riders: the look-up asks | 169 | 334 | 480 | 8,823 |
| Drafts: the body goes ahead | 176 | 320 | 457 | 9,576 |
| **Both** | **158** | **310** | **444** | 9,108 |
| Both, and an early repeat | 159 | 312 | 450 | 9,132 |

| p50; p99, one seed | Neither | Both | With the early repeat |
|---|---|---|---|
| Hurricane | 184; 543 | 151; 483 | 150; 506 |
| `front` | 192; 529 | 158; 463 | 158; 483 |
| `slow` | 201; 856 | 168; 782 | 167; 783 |
| `social` | 493; 828 | 425; 746 | 423; 770 |
| Load 40, two seeds, on earlier code | 176; 470 | | 158; 449 |

In the hurricane the two cost 4 packets a letter of 255, and 8% of the overhead. At load 40 they cost 3% of it. Prototypes on 891f273 had raised p99 there from 828 to between 916 and 1,482.
Three things differ. The question that stands in for a rider carries the draft, so most drafts cost no datagram. Its acknowledgement waits for the verdict, which saves 280 bytes a letter. Other drafts are rationed for each node, so their share falls as load rises.

A draft is a number and a piece, and the later request is the old one less its piece. So every rule about eras, receipts and order runs as before, and the model gains no state.
It has a counterexample for a draft that can be taken, and for a rider that can be guessed.
In a town of 200 real processes, half of them 891f273, no promise was broken, and a body was sent 1.14 times.

## Shorter forms

| Bytes | Before | Now |
|---|---|---|
| A first question | 8 | 9, with the sign of a newer node |
| A later one | 18 | 15 |
| Its answer | 28 to 38 | 12 |
| One verdict | 30 | 24 |

Short answers alone took the overhead from 9,479 to 9,335 bytes, and about 1 ms from the median. The seal, the envelope and the link add about 80 bytes to each, so little is left here.

## What failed

| Guess | What happened |
|---|---|
| Send the draft right behind its question. | The two shared a packet, so the question paid the body's airtime: 199 became 196. A millisecond later it was 184. |
| Send it before a friend has the letter. | On a radio that had fallen to 4 kbit/s, letters took up to 48 s and not 29. A draft that goes alone now waits for that copy, which tests the node's own links. |
| Call an overtaken draft missing at once. | 1.015 copies a letter. With 0.1 s of patience it is 1.007, at the same p99. |
| Draft while the note is being copied, too. | 2 ms, and twice as many bodies sent again. |
| Keep the draft out of the stand-in. | 1 ms for 480 bytes. |
| Repeat a question that is late by the voltages' distance (ea076d9). | The distance predicts well: 97% of answers come within about 0.85 times it and 0.1 s. Before scouts, the repeat took p99 from 541 to 524. With them it gains nothing, as the tables show. What is still late has no address or no way back, and a repeat follows the first. On a shared channel of 5.5 kbit/s it broke the 30 s. Removed. |
| Let a stream's bodies stand in for its questions (cb5ccf4). | At 40 letters a second: 155 questions for 274, 10% fewer bytes, and a median of 174 for 162. At 200: 57 for 198, 6%, and 218 for 192. At load 40, 5 ms of p99. A crowded way already asks only when nothing is in flight, so this saves bytes only where they are free. Removed. |
| Ask three times as often. | At 40 a second, 137 for 162, and 36% more bytes. |

## What is left

| Seed 61004 | Least delay | Longer path | Airtime | Resends | Syncs | Other | All |
|---|---|---|---|---|---|---|---|
| Near p50 | 83 | 14 | 34 | 5 | 20 | 2 | 158 |
| Near p99 | 193 | 79 | 73 | 26 | 20 | 6 | 397 |

The aims were 145 and 380. The note and the destination's copy take 44 ms together. These ways to hide them are only reasoned:

- **Write the note while the question crosses.** A crash then leaves a letter bound to a name that never answered, which is `without/answer-is-younger`.
- **Copy an intent early, and note the answer only on the own disk.** That saves 17 ms. A lost disk then does the same harm.
- **Store the draft, and show it on "take it" with no sync.** Its place among the entries would be fixed before it may be read, so one silent sender would hold up every reader. To store only the body early saves its airtime to the quickest friend, under 1 ms.
- **Have the first hop keep the note, and pass the request on once it has synced.** That keeps every promise, and a prototype gained 10 ms. It ties the copier, the keeper and the relay together, and was left out.
- **A lease.** A letter that leaves on one may be accepted after a loss, and nobody can tell that it was not taken.
