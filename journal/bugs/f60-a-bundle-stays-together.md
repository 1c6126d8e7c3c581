# F60: a bundle stays together along a chain

All figures are from the simulator. 400 masts form a line, on radios of 256 kbit/s and 8 ms. The middle link is cut for 40 s, and ten letters wait at the ends. They arrived 34 to 41 s after the repair.

The first guess was the directory. It was wrong: the address came 0.2 s after the fields did, 5.6 s after the repair. The question then took 14.3 s, or 36 ms a hop, where it needs 16.

Five senders' questions had met in one queue, and left in one long bundle. At the next relay all five were queued at the same instant, so the link's expected wait was over 30 ms, and that was taken
for a queue. They were bundled again, at every hop. A relay passes a parcel on only when it has all of it, so each question paid the airtime of five, 393 times.

Bundles now grow past 12 ms only if their first packet has really waited 30 ms, the link has a price, or over two full parcels wait. A long bundle that comes to an idle link falls apart.

That took seed 1 from 35.0 s to 26.6, but left one seed of four at 34.1. There the answers had caught up with 1,086 bytes of news between two landmarks that were 246 hops apart, and could
not pass them at any hop. So the directory's packets now shrink with the distance, from 256 nepers on, to a quarter at the least. Eight seeds take 24.2 to 27.5 s.

The floor is about 23 s: 5.4 for the link and the fields, 6.3 for the question, 4.5 for the answer and 7.1 for the body. On such radios, a first letter over the 512 links that are allowed therefore needs about the whole 30 s.

## Late again, by its own repeats

At d574af7 seed 1 took 31.2 s. A first question timed out after 0.8 s on any way, so within one round trip of 12 s it went four times, with twins and a check: nine packets, and as many answers.
Those of ten senders travelled in one crowd, and an answer took 8.0 s where it needs 4.5. Bodies were repeated too, up to 2.6 times in the mean.

| Slowest letter, s | Seed 1 | 2 | 3 | 5 | 6 |
|---|---|---|---|---|---|
| Before | 31.2 | 27.3 | 27.0 | 27.5 | 27.6 |
| No twins within the first round trip (not kept) | 31.1 | 27.4 | 26.7 | 27.5 | 27.1 |
| **The first timeout is at least twice the transit that the fields show** | 27.1 | 26.0 | 26.4 | 27.0 | 26.5 |

Eight seeds now take 24.7 to 27.1 s, and no body goes twice. A way with a round trip under 0.8 s is as it was.
