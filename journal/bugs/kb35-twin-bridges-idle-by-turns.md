# KB35: a backlog left one of two thin bridges idle

**Found by** the survey. Seeds 43007, 88013, 88021, 88104 and 88136 each strand a flood before bridges of 10 and 20 kbit/s. One stayed full while the other was used for a third of the time or less. All figures are from the simulator.

| Cause | Fix | Test, which failed before |
|---|---|---|
| The town's voltages fell past the dear bridge's foot, within its dead band. That bridge was then the foot's only way up, though it fed it next to nothing. So the foot never spoke, and drew the whole town's mail. | A friend counts as the highest only if its link brings over 0.2% of the current. | `TestADearBridgeDrawsNoCurrentFromItsCheaperTwin` |
| When prices crossed, the whole queue moved to the idle bridge. Its price rose within 2 s, and the queue moved back. The price then fell slowly, since it aims at 60% use. | A thin and loaded link keeps 8 s of its backlog, sheds the rest a little at a time, and gets cheaper fast while its queue is short. | `TestABacklogKeepsTwinBridgesBusy` |
| A letter for a way that was only busy stood in its sender's line for 40 s, behind a backlog for a loaded one (88069). | Such mail passes, up to one turn's worth in all. | `TestALittleMailForABusyWayPassesTheLineForALoadedOne` |

| Drain, s | 43007 | 88013 | 88021 | 88082 | 88104 |
|---|---|---|---|---|---|
| Before | 2,613 | 536 | 3,560 | 718 | 570 |
| After | 1,358 | 332 | 1,932 | 552 | 484 |

**Cost.** No change of protocol. A backlog's body may wait 8 s at a thin link that it would have left. Control traffic rose by 6% on 55 floods from seed 88000.

**Tried.** Keeping a stock alone, or the falling price alone, gave a quarter to a half of the gain. A stock of 20 s was worse than 8. Shedding all of the rest at once
sent 3 packets of seed 43071 to and fro until the hop limit, so a body that has used half of its hops now stays.

## What the fix broke

| Cause | Fix | Test, which failed before |
|---|---|---|
| A few senders keep only a short queue. The price of their full bridge then fell to nothing, and its twin stayed idle (88104). | It falls only while no more bodies come. | `TestABacklogKeepsTwinBridgesBusy` with 5 senders |
| With other changes of timing, search seed 56 had 980 bytes refused. Nine short letters waited behind one of 48 KB, and were no longer light. | Short letters may add an eighth to the first 64 KiB of long ones, which they wait for anyway. | `TestSmallLettersMayAddALittleToALargeOneOnALoadedWay`, and that seed |
