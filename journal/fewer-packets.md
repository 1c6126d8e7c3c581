# Fewer packets in a hurricane

A hurricane of 40,000 real processes fills their cores when many links fail, and a wake-up is what costs. The aim was half the packets and half the processor time.
**Both were missed:** these changes save a seventh of the packets and a tenth of the time. [Rides](rides.md) and [the cost of a wake-up](cost-of-a-wake-up.md) go on from here. Figures are single runs in the simulator unless marked.
Those marked *model* are from a throwaway program that ran the real `field.Table` over a scenario's links and faults, with landmarks only and probes for mail.
Hurricanes of 1,000, 1,500 and 2,000 had towns of 250, to have more of them.

## Where the packets went

`sim --causes`, on hurricanes of 200 s. The last column has other work too, such as the links' alarm and drafts, which adds packets.

| Packets a message | 1,200 nodes | 4,000 | 4,000, after |
|---|---|---|---|
| Quick and urgent adverts | 37 | 68 | 53 |
| Bare answers to control, mostly to those | 21 | 37 | 14 |
| Routine adverts | 12 | 18 | 19 |
| Idle pings and their answers | 15 | 13 | 16 |
| Bodies, signals and look-ups | 33 | 42 | 47 |
| Copies | 21 | 21 | 21 |
| Bare answers to mail | 27 | 35 | 39 |
| [Beacons](posers-and-trails.md) | 1.0 | 4.3 | 0.5 |
| Dials | 3 | 3 | 3 |
| All | 179 | 252 | 224 |
| Alarms and syncs, besides | 51 | 73 | 56 |

Calm weather takes 9 or 10 packets a node and second. The blackout, the split and their two ends each took about 60 for ten seconds, and a batch then held about two adverts.
A withdrawal waits for a node's last way up, so it follows the longest path, and stalls at every lost batch. Each landmark's wave thus keeps its own time.
A stall of 0.2 s also starts a request for an epoch, which is urgent, answered, and in vain.

## What was built

| Model, hurricane of 2,000; a node's packets in 84 s, of which idle pings would take 170 | All | Worst 10 s | Alarms | A dead field lingers |
|---|---|---|---|---|
| Before | 904 | 270 | 189 | 1 |
| Alone: urgent batches ask for no answer, but for requests, their answers and a new link's table | 890 | 267 | 189 | 1.0 |
| Alone: a better way to a landmark waits for the tick | 870 | 275 | 175 | 1.0 |
| Both, with shared alarms for requests, and a slow beat and slow requests while landmarks are dying | 675 | 181 | 128 | 1.7 |
| And then a withdrawal follows the main way up, and not the last | 620 | 163 | 105 | 1.0 |
| Before and after, with the tick of a large table | 1,054; 555 | 310; 152 | 203; 88 | 1.1 |

| Before; after | Packets a message | Worst 10 s, a node and second | Other wake-ups a message | p99, ms | Its worst 10 s |
|---|---|---|---|---|---|
| Hurricane of 1,500, mean of three seeds | 247; 209 | 55; 36 | 69; 56 | 471; 480 | 1,297; 1,658 |
| One seed, 40 a core at a strain of 9 | 180; 160 | 23; 19 | 53; 40 | 3,217; 3,184 | 5,791; 5,317 |

The starved cores' worst 20 s fell from 86% to 72%. Two of the model's gains hurt a heal, which it missed because its probes make no backlog:

- **A better way that waits for the tick** is withdrawn, in 146373f, and is not in the last table. It saved 0.5 to 6% of the packets at 4,000 nodes, and took the p99 of the heal's 10 s from 2,159 to 3,495 ms.
- **Urgent batches without answers** (`meshed`) are why the worst 10 s is worse there. The heal's p99 was 752 and 788 ms before, 1,992 and 1,687 with them, and 614 and 669 with all else. They saved only 3% of the packets, and are withdrawn too.

**The price** is a slower repair within seconds of a mass death. In the model, with a tenth of the nodes killed 3 s before `thin` loses its wide bridges, the slowest 1% of probes took 927 ms against 790.

A sweep now closes up the table's rows, so its memory follows the fields that it holds, and not the most that it ever held. At 4,000 nodes that changes nothing by the end of a run (41 KiB).

## What failed

| Tried | Result |
|---|---|
| Always withdraw when the main way goes (model) | Hurricane 8% fewer, storm 17% more, `thin` 67% more. Live fields are withdrawn far and wide. |
| The same only after three hops, or when any way up goes (model) | Hurricane 1 to 4% fewer, `thin` 38 to 120% more. |
| One batch a second for all (model) | Hurricane 21% fewer, but `thin` gave up 58 probes against 1. |
| One lost landmark makes a node slow, and not three (model) | 613 against 675. Any restart of a landmark would then slow all repairs. |
| Falls also count as losses (model) | 779 against 594, since each new epoch then ended the spell. |
| Falls are told only to friends whom they mislead (model) | No fewer: packets then hurry them. |
| An allowance of 10 or 14 nepers (model) | `thin` 21 and 35% fewer, hurricane 7 and 18% more, and up to 17 probes given up against 5. |
| Longer gaps on new links and for urgent batches while landmarks die, and a burst of 3 | 1% fewer, and `thin`'s worst 10 s from 1,604 to 2,227 ms. At 1,000 nodes the buckets seldom bind. |
| A heartbeat of 7.8 s at nodes with five links | 2% fewer in storm and hurricane. p99 rose 5% in the hurricane and on `social`. |
| With that, a tick of 7 s | Urgent adverts made up for the routine ones. A storm's slowest resume went from 1.7 to 6.8 s. |
| Rounding the least gap between batches, to share alarms | At most 3% of the alarms. |

## The daemon

Real, 200 processes on four cores of a busy machine, a hurricane of 60 s. The profile is flat: the scheduler and poller 27%, commits 21%, sending 11%, mail's own advance 7%, HTTP 7%,
the runtime's monitor thread 5%, and collection 1%. A trace of system calls showed no stray wake-up. Stopped timers were suspected of causing some, and do not.

Interning each sender's address took 3%, and is now cached. A disk with 1 GiB free is measured every 10 s or when the store grows,
and not every second and after each commit. Two polls share a timer. With the changes to adverts, and one to heals that came between the two builds, three alternate runs took
3.25, 3.13 and 3.13 ms a node-second before, and 2.73, 2.86 and 3.01 after. These were not measured apart. That build also opened files with `O_NONBLOCK`, which spares four calls, and is withdrawn since a leased file does not ignore it.

## What is left

At 4,000 nodes, mail with its copies and answers takes 107 packets a message, and pings and ticks 36. That is 143 with no repair at all, so half of 252 is out of reach by adverts alone.
The largest single cause is the bare answer to each hop of mail, which is what finds a dead link in one round trip.

Most of the quick adverts that remain come before a node has lost anything. A split has many bridges, which are found dead one after another, and the fields count down toward each in turn.
No sign was found that tells this from the repair on `thin`, which needs the same haste.

## Mechanisms of links, switched off

Thirty-five were switched off in turn. The link package's tests miss 22 of them, and the node's tests of links two more (`space`, `unwitnessed`). `Holdup` had no caller, and is deleted.
`crowdAt`, `mayPing` and `relearn` change which seeds of the slowest street fail. Those tests miss none of `bound`, `brimful`, `congested`, `mostLate`, `callWitness`, `UplinkFull` and `Crowding`.

Those seven were then switched off together. `search --aim links` (16 failing seeds of 300, against 19) and the survey at 60 nodes (2 of 30, against 3) did not miss them.
But on shared media 89.5% of letters came within 2 s against 91.5%, and three starved hurricanes of 600 had a p99 that was 3 to 16% higher. So each was tried alone, also on the shape that it came for.

| Mechanism | Why it came | Without it | Fate |
|---|---|---|---|
| `mostLate` | A busy processor passed for longer links | 89.6% within 2 s on shared media. Each of the others alone left 91.1 to 91.5%. | Tested |
| `callWitness` | A stall of all links passed for the death of each | p99 was higher in 6 of 8 storms, hurricanes and other shapes of 600, by 3% over all eight. (The last two were off too, and by themselves changed none of five of those runs.) | Tested |
| `congested` | Lost dials were each answered three times | The street on 32 kbit/s took 50 s to link after an outage, against 33 (16 seeds). | Tested |
| `Crowding` | Fetches were repeated on a shared channel | First letters of five nodes on 4 to 7 kbit/s took 11.5 s, against 8.5 (80 seeds). | Tested |
| `brimful` | A slow wire's buffer holds few packets | Three [serial radios](serial-radios.md) took 234 s to start, against 174. The search failed 52 of 1,000, against 54. | Tested |
| `bound` | A pause passed for a slow wire | 20 kB after a pause took 4.2 s, against 4.1 (40 seeds). But the test of the street on 32 kbit/s failed on 1 of 18 seeds, against none. That may be luck, and was not traced. | Kept |
| `UplinkFull` | Prices cannot cure a full uplink | Mail through a full hub took 4.9 s either way, with the same control bytes (16 seeds). | Deleted |

Without the last two, the search failed 118 of 2,000 new seeds against 116. Of 60 new seeds on shared media, 4 were late and 2 loud, against 2 and 7, and 90.0% of letters came within 2 s against 90.5%.
Which seeds fail there changes with any change of timing. The fault scripts for links held. So at least five of seven that no test missed do earn their place, each on a different shape. One rate controller for all of them was not tried.

## Tests that hold by luck

- The street of 13 homes on 32 kbit/s, in `TestNoStartOrOutageJamsASharedChannel`. Over 16 seeds and 240 letters, the slowest took 25 s before these changes, 45 s with them (one over 30), and 36 s with the change to heals as well (three).
  Having urgent batches wait for answers on a crowded channel made the test's own seed pass, but over the 16 it gains nothing (36 s; four). The cause is not traced.
- `TestVoltagesMatchADirectSolve`. Corrections come one hop a tick, and the fine band lasts three ticks, so with other timing a far node ended 1.15 nepers off. Four ticks or more cured that case.

## At larger sizes

The simulated hurricane of 40,000 (200 s, seed 51001, 7ef580c) sends 288 packets a message, against 363 at 891f273 and an aim of 180. It ends with 87 KiB of routing state.

| Cause | Packets a message |
|---|---|
| Adverts: quick, urgent, routine | 47, 34, 24 |
| Bare acknowledgements: of mail, of control | 44, 39 |
| Mail: signals, copies, bodies | 30, 21, 9 |
| Look-ups | 14 |
| Pings and their answers | 14 |

A node sends about 14 a second between the faults, and 47 to 78 in the ten seconds of each. The heal is the worst. Beacons are 0.6 a message, all in one such span.

All of the work on the wait gains less at larger sizes. Hurricanes of 10,000 and 100 s (seeds 720201 to 720203) had a p99 of 909, 700 and 684 ms at cb59a6e, and 777, 664 and 637 at 4e1f587.
