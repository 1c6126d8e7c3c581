# KB36: a backlog stopped for good once its pieces had waited ten minutes

**Found by** the survey, seed 62 at 100 nodes. Letters of 16 KB crossed a bridge of 10 kbit/s one after another until 725 s. After that the bridge stayed full and none arrived. All figures are from the simulator.

| Cause | Fix | Test, which failed before |
|---|---|---|
| A piece says what the destination's clock read as it left. One that was over 10 minutes off was taken for another boot's, and thrown away. With 45 senders, each first piece waited 11 minutes for the other letters, and so did its repeat. | Any reading that this boot's clock has shown counts. | `TestPiecesThatWaitLongAtABridgeStillCount` |
| When the letters then failed, their cancels waited behind their own dead pieces. A copy went as a signal only before the cancel had left as a body, and never after a timeout. | The copy also has cancels that are in flight. That is so while a relay says that it holds the flow, even after a timeout. It goes every 10 s at least. | `TestLettersThatFailInABacklogAreSoonSettled`: 65 of 120 were open after 30 s, and now none |

Seed 62 now gets a letter every 15 s until the deadline, which is the bridge's rate, and drains. Seed 43071 went from 410 late outcomes to none.

**Cost.** A piece that goes by an earlier boot's clock passes for timed, and gets too high an age, with a chance of the node's uptime in 199 days. It was 10 minutes in that. Such a piece left before the restart, so the uptime is no more than its own time on the way.

**Left.** In seed 62, 1,038 letters fail within 35 s, and 179 to 420 of them settle late, by the build. Their cancels and verdicts share the bridge with 82 kB of dead pieces, which a relay cannot tell from live ones.
