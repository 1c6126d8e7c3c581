# A slow disk doubled a copy's packets

**Problem.** A keeper's reply carries the link's acknowledgement of the copy, if it comes within 20 ms. Two syncs on a card take 40. The keeper then sent a bare answer, and its reply needed one too.
So slow disks added wake-ups, also on a machine whose disk was slow because it was overloaded.

The figures are simulated, for two storms and a hurricane of 300 nodes and 120 s. Wake-ups are packets, alarms and syncs for each message.

| With `--sync-ms 20` | Wake-ups | p99, ms |
|---|---|---|
| Before | 186; 166; 219 | 389; 349; 379 |
| Alone: a reply does not itself wait for a reply | 185; 165; 217 | 390; 348; 394 |
| Alone: always wait 100 ms | 167; 148; 201 | 391; 358; 389 |
| Alone: the sender allows 120 ms once replies have been slow | 174; 153; 203 | 391; 360; 390 |
| **The first and the last, forgetting half as fast** | 170; 152; 204 | 394; 358; 404 |

A storm of 1,000 went from 214 to 201 wake-ups, and its p99 from 482 to 485 ms. With 60 ms in place of 120 it had 198 and 484, but that covers fewer disks.
Six real processes on emulated cards (`BenchmarkCards/clinic`, side by side) went from 2.86 to 2.90 ms a node-second to 2.61 to 2.75, with the same 110 ms to the inbox.

**The price** is that a lost copy goes again 100 ms later. Always waiting would charge quick disks that too, for nothing. So the sender chooses, with the frame's fourth urgency, and only for a friend that knows it.

## Why commits stay at 15

| For each message in a simulated storm of 300 | Commits |
|---|---|
| Own disk: letter, note of its era, outcome, inbox entry, acknowledgement | 5.0 |
| Friends: two copies of each, of which the note's second mostly shares a write, and marks | 9.6 |
| Own disk: that the outcome has its copy | 0.7 |

None is waste. Four records on three disks are 12, so the aim of 10 needs a weaker promise or a slower answer. These were reasoned, and not built:

| Option | Saves | Why not |
|---|---|---|
| An outcome waits up to 10 s for the next batch | About 3 | Whoever follows the outcomes would see `delivered` that much later. |
| An inbox entry's second copy waits for the acknowledgement | 1 | The second copy is what hides a lost packet or a slow friend from p99. |
| Second copies of outcomes and acknowledgements wait for the next batch | Under 2 | Two disks that drown together would take them back. |

## Why a storm's processor time stays

120 real processes took 2.0 to 2.4 ms a node-second, where the aim is 1.6. The scheduler and the poller had 18%, the store 13%, mail 9%, sending 7% and HTTP 6%.
Packets are 73% of the simulator's wake-ups, and syncs 12%. Alarms that do nothing are 7%: links 2.4, the fields' tick 1.5, and about 1 each for the directory, relays and requests. No one of those is worth a mechanism.
