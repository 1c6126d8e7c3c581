# Fewer bytes for each letter

Bytes are airtime, and they limit what a bridge or a clinic can take. The target was 6.5 kB a letter at 1,000 nodes. **It is missed: 9.6 kB became 8.6.**
Figures are single runs of the simulator, unless marked.

## Where they went

A calm coast of 1,000 at 40 times the usual load, with bodies of 273 bytes on 5.6 hops. Counters in each encoder gave:

| Layer | Count, and bytes each | Bytes a letter |
|---|---|---|
| IP, UDP and the link | 67.6 packets of 28, a header of 5, a tag of 16 and a frame of 6.4 | 3,745 |
| The body | 5.6 hops and 4 copies | 2,630 |
| The post's seal | 43.6 of 18 | 785 |
| Requests and answers | 5.6 of 34, and 18.6 of 26 | 670 |
| Batches, without bodies | 9.6 of 35, and their records | 610 |
| Envelopes and phrases | 46 of 10 | 465 |
| Look-ups and certificates | | 290 |
| Keepers' frames | 9.8 of 8, and 9.6 of 16 | 235 |

The guess had been that headers and addresses were fat. Phrases had already brought an address to 2.5 bytes. What costs is the number of packets: 22 bare acknowledgements, 20 for copies and 17 for signals.
A letter is five batches (letter, era, outcome, entry, acknowledgement), and each goes to two friends, who each reply.

## What each change gains alone

The same load on 300 nodes, where a letter took 7,980 bytes and 56 packets.

| Change | Bytes | Packets | p50; p99, ms | Kept |
|---|---|---|---|---|
| A keeper's datagram has no seal or addresses on its own link | -545 | 0 | -1; -5 | Yes |
| The friend that relayed a body [fills it into its copy](a-body-crosses-once.md) | -110 | 0 | 0; 0 | Yes |
| That friend is preferred | -125 | 0 | -1; -2 | Yes |
| An outcome waits 0.1 s for the next batch | -180 | -2.3, and -1.6 syncs | +1; +3 | Yes |
| A receipt waits 25 ms for company | -200 | -3.7 | +1; +7 | |
| The same, and it leaves with any acknowledgement that is due | -250 | -4.1 | +1; +2 | Yes |
| The same for 50 ms | -280 | -4.7 | +1; +7 | No |
| The second copy of an era's note waits for the next batch | -110 | -1.3 | +2; +2 | No |

The last loses because the two copies race, and the letter waits for the first. With one, each lost packet is on its way.
At 1,000 nodes the two waits together took 9,060 bytes to 8,560 and 70.8 packets to 63.0. On two seeds p99 was 550 and 556 ms without them, and 555 and 552 with them.
In a storm at the usual load little waits. Over six seeds p99 was 426 to 456 ms without them (mean 439), and 436 to 458 with them (mean 445).

- **No seal.** The link's handshake has the same two keys as the seal, and forward secrecy too. A datagram that must take another way is sealed then. Upkeep stays sealed, as that is how a friend learns the node's anchors.
  The first version believed the short envelope from any friend. But a relay on 891f273 passes on kinds that it does not know, so anybody could have spoken as that relay.
- **The waits** have the fault of Nagle's rule: a client that waits for each outcome looks like a busy one. So a receipt waits only where another pair has just written, and an outcome only while a later letter is under way. Its figures above are from a rule that waited behind any other letter.

## Why not 6.5

All of the above gives about 1.3 kB. Overlapping the question with the body, which was built at the same time, spends some of that on speed. What is left, of 8,640:

| | Bytes | What would remove it (reasoned) |
|---|---|---|
| 17 packets of copies | 2,650 | One copy of outcomes and acknowledgements saves about 350, and two lost disks then undo them. |
| The body's hops | about 2,300 | Nothing. |
| 17 of signals | 1,940 | Not asking first removes two thirds, with their acknowledgements. |
| 20 bare acknowledgements | 1,070 | Holding them, which delays resends and the finding of dead links. |

Shorter frames, lengths and keepers' replies would give about 300 together, each with a second format to keep. They were not built. Shorter tags would give 800, and weaken the seals.
