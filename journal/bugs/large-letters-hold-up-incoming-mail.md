# Short mail to a node waits behind its own large letters

- **Found by** the tester `t2-mesh`, as a lead: behind letters of 60 kB on links of 10 to 20 kbit/s, short mail was still missing when its runs ended. (T5, O7)
- **It is late, and not stuck.** Its five seeds were played again on real processes, with a longer wait. All 170 letters arrived, the last 208 s after the links had steadied.
- **Cause.** An entry can be read once it is safe, which takes a copy of each batch before it. The node's own letters are among those, and 60 kB needs 48 s of 10 kbit/s.
  With no rate set nothing limits what is accepted but the 8 calls that may wait, so more of them lie ahead.

| Simulated: a short letter to a node with one link of 10 kbit/s | Seconds |
|---|---|
| Alone | 1.3 |
| Behind one letter of 60 kB, urgent or not | 55 |
| The same, with a second friend on 1 Mbit/s | 3.6 |
| The slowest in an hour of such letters, each offered when the last is answered: with the rate set, and without | 111 to 168, 180 to 329 |
| The same with a quarter of the packets lost | 205 to 366, 363 to 838 |
| The slowest if one is offered every 10 s for 10 minutes, answered or not: with the rate set, and without | 55 to 63, 798 to 1,004 |

- **Open.** No fix was built. An entry would have to be shown before the log is safe up to it, which cursors and catch-ups rely on. Copying it ahead, as a note is, would not do either: it cannot pass the batch that is crossing.
- **Tests.** `TestShortMailIsOnTimeAtANodeThatSendsALargeLetter` is expected to fail. `TestShortMailKeepsArrivingAtANodeThatNeverStopsSendingLargeLetters` holds that it is never stuck.
