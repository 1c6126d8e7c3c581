# Forty starts on one core

## The problem

In the [second real hurricane of 40,000](real-hurricanes.md#the-second-run), 8,000 nodes started within 2 s, 40 to a core. Their machines were then about 90% busy for 5 s, and most were over 70% for 5 more.
Of the short letters that were offered in the next 30 s, after both ends had started, 3,502 took over a second. Both ends had restarted for 1,951, only the sender for 707, and only the destination for 645.

| The first that fits | Letters |
|---|---|
| An end was on one machine, which had been up to 79% busy before any fault | 653 |
| Neither end had restarted | 199 |
| A friend of an end started over 0.6 s after the offer | 132 |
| Accepting took over a second | 885 |
| Slow after that, and offered in the first 4 s | 660 |
| In the next 3 s | 745 |
| Later | 228 |

So the rule that a start waits for its friends costs little. The first offers were accepted 3.9 s after the power returned, at the median, and 4.0 s if a link of the sender was cut.
The rest is the wait for processors. From 4.5 to 10 s, a tenth of the letters of 3 to 5 hops between restarted nodes were slow, and half of those of 12 or more.

## The cause that a profile of one node missed

A starting node answered a long poll with 503 at once. The lab's two readers ask again after 50 ms, as an eager client would. One node among idle friends opens in a moment, so its profile shows none of that.
Forty take seconds, and each then serves up to 40 calls a second, which puts its opening off further. The simulator charges nothing for calls, which is why it [showed no such loop](turns.md#the-restart-nothing-gained).

A call with `wait` now waits through an ordinary start, as offers already did. Its cursor is still shown to the node at once, and a node that is behind still answers 503.
The first version forgot that a new named reader is made at a call's first look, which now may fail.

These are real processes on a heavily shared machine. Three networks of 86 ran side by side on two cores each, and changed cores between rounds. 82 nodes restarted.

| Of 385 letters, three rounds | Over 1 s | Over 1 s to be accepted |
|---|---|---|
| d574af7 | 148, 325, 152 | 99, 162, 78 |
| Long polls wait | 100, 224, 70 | 54, 105, 46 |
| **Also, the timer slack is inherited, and a `data/` that is no mount is not searched for a token** | 57, 163, 85 | 38, 83, 54 |

The last step is within the noise. Setting the slack of all threads took 1.6 ms of a start, in `sched_yield`. Only the lab hands the slack down so far.
With 240 of 250 nodes restarting on six cores, in alternate runs, 104 and 155 of 547 became 87 and 96. A third pair has only its new half, 70, since the old build's run was cut off by a time limit. It had refused 552 offers by then. That was not traced; the shared disk may have stalled.

## What gained too little

These are single runs in the simulator, 40 to a core. They had half the usual landmarks and, to stand for larger tables, 0.4 of the adverts in a batch. A start cost 55 ms unless stated.

| 1,200 of 2,500 restart, strain 3.3 | Over 1 s |
|---|---|
| Before | 324 |
| No gap after a full batch of adverts | 326 |
| A link's debt of batches shrinks with the lag, and a new link has its whole burst | 354 |
| A question to a keeper is not repeated when the friend's crosses it, and late friends are sought through the mesh later under lag | 341 |
| Under lag, a link joins after one round trip and not three, and dials less | 301 |
| For scale, at strain 3 with whole batches: a start of 55 ms; of 30 | 300; 179 |

| 600 of 800, each row on top of the last | Over 1 s | Packets a node: look-ups; copies; first pings |
|---|---|---|
| Before | 331 | 33; 80; 27 |
| A new link joins before its first parcel is handed over | 329 | 23; 75; 27 |
| Late friends are sought later, and fewer dials | 330 | 23; 74; 27 |
| One round trip | 303 | 23; 74; 10 |

- **The first parcel** on a new link brings its last sample, but the link is judged only afterwards. So at one end the keeper's reply finds no way, is dropped, and has the friend looked up. A repeated question mends that within a round trip.
  Judging first takes three lines. With them `TestManyQuietNamesLeaveAHotLinkWhichThenSettles` found a link 0.84 used, where it allows 0.8. That was not traced, so the change was left out.
- **One round trip** gains 8% there. On real processes the four changes together gave 177, 91 and 183, against 181, 70 and 120 without. The first round trips also read the friend's clock, which ages depend on. Left out.
- **`GOGC=300`** gave 169, 142 and 198 in the same rounds.

**The backlog** of 10,000 letters arrived at up to 2,000 a second in the real run, three times the district's fresh mail. Its senders see little lag, so most take the brief [turns](turns.md).

| 900 of 2,000, strain 4.5, a start of 45 ms | Over 1 s | Slowest resume, s |
|---|---|---|
| Before | 377 | 13.2 |
| Long turns whenever landmarks take over 3 s to return, from 2 s after the last | 351 | 18.8 |
| No backlog at all | 308 | |

The real run's last such letter came after 26 s, so 7% was not worth that slack.

## The slowest machine

Its nodes took up to 15 s or more to read their stores. After 5 s a node relays without its store and refuses calls about mail, which is the likely cause of 69 of the 72 refusals in those 30 s. Its readers then ask again as before, and it opens its links twice.
Letting polls wait there too, or waiting longer before relaying, would delay the answer or the relaying of a node whose disk hangs. Both were tried with 86 nodes on one core, where nearly every letter was slow either way. That showed nothing, and neither is built.

## Where the processor time goes now

`perf record` on whole cores, so the kernel's part is included. The restart is of 240 nodes on four cores, at three times the usual mail. The calm is of 240 on six cores that are mostly idle.

| ms a node | A restart's 8 s | 20 s of calm |
|---|---|---|
| The runtime's and the packages' set-up | 5.4 | |
| Reading the folder, of which 3.1 is Ed25519's tables and signatures | 5.2 | |
| Opening the store, and probing its room | 5.1 | |
| Making the node, and its first dials | 6.3 | |
| Packets that arrive, with all that they set off | 27.0 | 12.4 |
| Commits, likewise | 11.3 | 9.8 |
| Alarms | 2.9 | 1.0 |
| HTTP | 3.9 | 3.6 |
| The poller, the scheduler and the monitor | 9.7 | 5.1 |
| Collections and growing stacks | 4.4 | 0.5 |
| **The node in all** | **84** | **33** |
| The lab; its relay | 17; 10 | 14; 8 |

Before the change, the same restart took 101 ms in the node and 25 in the lab. In another, HTTP had 10.8. Page faults are about a tenth of the node's time, spread over all rows. The calm had `--notes`, which by estimate is a twentieth of it.

About 3 ms of a start could still go: friends' certificates are checked twice (0.8), their shared secrets are worked out twice (0.6), the cgroup is read (0.6) and the quota probed (1.1).
**The steady time is unchanged,** and [still has no large part](cost-of-a-wake-up.md) that could go.

## The cold start

103 nodes had not settled at time 0 of that run, which was 98 s after most machines' launch. The divided directory was suspected, but the logs point elsewhere.

| Nodes not ready, at | 20 s | 40 | 50 | 55 | 65 | 75 | 90 |
|---|---|---|---|---|---|---|---|
| The first run | 312 | 311 | 302 | 311 | 311 | 6 | 0 |
| The second | 508 | 333 | 22,627 | 35,260 | 9,863 | 2,725 | 417 |

A book that fills slowly holds up only its landmark, and those are the 310. For nearly all nodes to be unready, the set of landmarks must have changed. That began 40 s after the election, which is when a landmark whose rank is too high retires.
So the likely cause is an election that chose too many. The 103 were on five machines, and no note from after time 0 is of an unsettled node. The run kept no log of its elections, so this is not proven, nor is the reason for the extra landmarks.
With four groups the simulator does not show it: 6,000 nodes kept their 116 landmarks, and settled in 40 s. Nothing was changed.
