# Links' lengths fell minutes after their queue had gone (KA60)

All figures are from the simulator.

**Found by** the survey with shared media. Links still carried a few hundred bytes a second 30 s after the mail had drained. Any change of timing moved that between seeds.

**Cause.** A link that begins behind a queue takes it for its delay. It soon measures better, but its length moved only by more than four times the remembered queue, which halves in 30 s.
In seed 830017, links of 2 to 19 ms counted as 125 to 458 ms long for up to three minutes. They then fell one by one. Each fall moved the fields, nodes changed anchors, and every book heard of it.

**Fix.** The remembered queue holds back no fall once the links have met no queue for 30 s. Rises wait as before.

| A fall waits | Loud runs | 830027: dice with late mail, of 8 | Five nodes on 5.5 kbit/s: failing seeds, of 600 |
|---|---|---|---|
| For the remembered queue (before) | 7 of 52 | 2 | 14 |
| For nothing | 0 of 4 | 5 | |
| For the present queue | 0 of 23 | 6 | |
| For 10 s with no queue | 0 of 59 | 3 | 33 |
| For 30 s with no queue (kept) | 0 of 52 | 3 | 14 |

The 52 runs are five of the pinned seeds with four or eight dice, and the 28 seeds from 1400012 to 1400047 with no long backlog. Eight have late mail, both before and after.
Floods were not compared for the kept rule. With 10 s, they had somewhat more late letters.

**Tests.** `TestLengthsThatWereTakenInAQueueFallSoonAfterIt`, and `TestSharedChannelsFallQuietAfterTheFaults`, which is no longer expected to fail.

**Wrong guess.** Nodes seemed to swap anchors because of their own news. But nearly all distances only fell. A gain that grows with each swap left 3 of 20 runs loud, against 5.

**Left.** Seed 830027 is on time only by its dice. A letter of 10 kB crosses a channel of 110 kbit/s while nodes there keep restarting, which is the known lateness on shared channels.
