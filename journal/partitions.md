# Partitions and mass failure

Figures are from the simulator on `harborline.py --weather hurricane`, one run each.

## A piece that is cut off

Homes are chosen among the landmarks in reach, so a piece has its own within seconds. It elects more only if it has fewer than
three. Nodes remember their former homes, so healing sends no record unless it has changed.

## A district that restarts

A restarted node does not serve as a landmark for five minutes. So a fifth of the coast came back with none, and every field in it
had to cover all of it. Now a node sees from its friends' own voltages that most have no anchors yet. It then serves if its rank
says so, and waits 4 s before it anchors.

The cost: restarted nodes don't remember the network's size, so during a partition they fill their half up to that half's quota.
At 5,000 nodes, runs end with 104 to 118 landmarks, and one of them began with 109.

## A remnant on one thin link

At 5,000 nodes with seed 33, the blackout leaves part of a town on a single 250 kbit/s link, with no landmark.

| Change | Late resumes |
|---|---|
| At first | 53 |
| Fields widen only on a report; districts elect | 65 |
| No look-ups without an address to answer to; slower polling | 68 |
| The remnant elects its own landmark | 74 |
| **No look-up of a dead friend just to tell it a roster; one home at a time** | 0 |

Three guesses were wrong, or not enough, before the packets on that link were counted by kind. Each survivor had about six dead
friends, and looked up each at three homes. The answers alone were 30 to 60 s of the link. The earlier changes stayed, since each
removed a load that was seen there: 2,000 queued look-ups, and fields of 60 nepers forced through the link. The worst ten seconds
went from 25.5 s to 8.0 s.

## `resume_max_s` in a hurricane

It is 1e9 in nearly every hurricane. A message offered at 90.1 s expires at 210.1 s, and the coast is joined at 210.0 s, so it
never arrives under any routing. The key keeps its meaning, and `resume_max_timely_s` leaves out messages with under 30 s left.
