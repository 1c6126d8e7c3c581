# Where the time goes at full size

These runs led up to version 0.7. [The newest table](the-hurricane-at-0.8.md) is of 0.8.

## The question

In a hurricane of 40,000 real processes, with hamlets on slow radios and drowned clinics, how far is each phase from its limit, and what do the machines and the slowest letters wait for?

One machine cannot answer it. It holds 1,280 processes, which have 54 landmarks and not 300 or more, an undivided directory, and three or four hamlets and not 257. The simulator charges nothing for a start, a wake-up or a shared core.
Nor can a smaller fleet: 8,000 real processes once passed just before 40,000 failed ([real-hurricanes.md](real-hurricanes.md)). So it takes 1,000 cores, as 125 machines of eight, for one run of 200 s.
The scenario was first played at 6,000 nodes in the simulator, and at 600 as two shares on one machine.

## The first run

1eb83c6d, seed 730003, 143 core-hours. The scenario is the reference hurricane on the `radio` coast, with the shore of every fourth town drowned: 257 hamlets lose their fibres from 20 to 50 s, and half get them back at 160 s.
A fifth of the coast is dark from 40 to 100 s, the coast is split from 70 to 140 s, and 1,305 nodes drown at 50 s. `voltmesh-lab check --times` gives the measured columns.

**It fails.** Of 560,160 offers, 10,269 were refused, and 7,680 letters or refusals were late. 44 outcomes were late. None was doubled, reordered or misdelivered.
The judge calls one letter lost. Its sender had lost its disk, and still waited for a friend behind a jammed radio when the run ended.

| | Limit | Half | 90% | p99, or the last machine | Cores until the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A letter with no radio, both ends on sound machines | 123 ms; p99 489 | 211 ms | 767 ms | 2,600 ms | Whole run: nodes 34%, links 13%, stolen 14%, disk 2%, idle 38% | Waiting for relays. p99 was 1.0 s before any fault, and 3 to 5 s once the hamlets' adverts had doubled the nodes' processor time. |
| The same with an end on one of the other 31 machines | The same | 479 ms | 4.9 s | 59 s | The same | Slower machines. Hosts took up to 61% of their cores, and seven had commits of 0.4 to 6 s. Their slowest 1% waited 34 s for the 202. |
| A letter across a radio, of those that arrived | About 1 s | 9.6 s | 64 s | 135 s | Radios were 53 to 64% busy on average, 24 points of it with control | More work: control traffic that grows with the coast. |
| Cold start, by machine | About 1 s | Never | Never | Never | Not recorded | Waiting for others. 16,218 nodes were unsettled, or knew other landmarks, after 108 s. |
| Power returns at 100 s, by machine | About 2.5 s | 27 s | 73 s | 118 s | Nodes 43%, links 15%, stolen 14%, disk 2%, idle 25% | Waiting for others: the last machine was 37% busy. Its 4,005 pairs took 6.8 s at the median, and 56 s at p99. |
| The split heals at 140 s, by machine | About 0.6 s | 27 s | 36 s | 94 s | Nodes 39%, links 15%, stolen 15%, disk 3%, idle 29% | Not traced. The last machine was 71% busy, with 36 ms a commit. Its 19,401 pairs took 4.7 s at the median, and 25 s at p99. |

**The limits.** A letter's is three crossings of the best path with their syncs and losses, from the roofline program on the scenario's rows between mainland nodes. That across a radio is its p99 over all rows, of which one in forty needs a radio.
The others are reasoned. A heal needs a handshake of two round trips on a bridge and then a letter's p99. A start adds the 2 s in which a core starts 40 processes. A cold start needs a few crossings of the coast.

**The shares** are the kernel's counts. "Links" is sending: the lab's relay and clients, and the machines' network. 24% of all time was in the kernel. A node's threads queued for a core ten times as long as they ran, since the lab goes first.
The median machine's commit took 5.8 ms, and a message took 16 of them.

So the machines were not full, and the tail was mostly not theirs. Nodes waited for each other, and made each other work: they sent 3.6 billion adverts, six times the rate of [the last run with no hamlets](real-hurricanes.md), and took 9.1 ms a second against 3.6.

## What a hamlet costs the coast

Each cut-off hamlet has a landmark that everyone hears, so whatever it costs is paid 257 times at each of 40,000 nodes. In 2,000 simulated nodes, 14 cut fibres took every node from 9 packets a second to 30 or 47, for 40 s. The adverts were counted by field and by what had changed, and single nodes' levels were traced.

| Cause | Change | Its own gain, simulated |
|---|---|---|
| Links of 10 kbit/s were no gates, a heal opened every gate, and a stale tie opened one for half an hour | [stubs.md](stubs.md) | Those 2,000 nodes are back at 9 to 14 packets after 20 s, and their 978,000 adverts of sags are gone. |
| A dead landmark's echoes with and without a label renewed each other's allowance. One counted down from 28 nepers to 526 in 30 s, at every node. | A crossing renews it once in an epoch | 10 packets a second for 23, in the 10 s after the hurricane's cuts (2,000 nodes, one seed). With no deaths, 3% fewer packets (1,200 nodes, four seeds). |
| A node took a new epoch from a friend below it, and so passed its stale way off as fresh | Only a way up brings an epoch | 5% fewer packets with both changes (three seeds). Alone it gave 7% on four, in a first form that missed the epoch of a way up that had fallen far. A hurricane of 1,000 with no hamlets has the same p99. |
| Stubs' landmarks counted toward a glut, and ten on the mainland retired at once | They no longer count | Not measured apart. At 40,000 there were 584, where a glut begins at 600. |
| One stub anywhere turned riders off for every sender | Ways into stubs do not count for that | The median with no radio falls from 148 to 136 ms (three seeds). p99 across radios was 7 to 13 s before and 10 to 12 after. |
| A name that was slow to be found was taken to lie beyond the coast's fullest radio | Such an offer waits for its look-up, and is then accepted | By reading, the cause of most of the 7,226 refusals on the mainland. No simulation was large enough to show them. |

**Wrong guesses.** That prices and loads of the radios were the adverts: leaving out prices at a gate, and telling only three loads, saved 1% of the packets once the gates were mended. Both were dropped.
That labels were being lost on the way: they were not, and the unlabelled offers were the old way's echoes.

**Not built: keeping a stub's field regional.** It would end the whole class. But an exit would have to list the hamlet's names and forward their mail, and far senders would no longer hear that the radio is full.

## The second run

**The question:** with those changes, and the day's work on radios and resumes, do the adverts fall back at 257 hamlets, and what do the slowest letters wait for then?
The faults grew with the number of hamlets times the number of nodes, and the mainland's refusals showed at no smaller size. So it takes the same 1,000 cores and the same scenario. It was first played at 3,000 nodes in the simulator, and at 600 on one machine, a few commits earlier.

7ad4d745, on other machines, 146 core-hours. **It still fails,** with a twelfth of the violations. No letter was lost, doubled, reordered or misdelivered.

| | First run | Second run |
|---|---|---|
| Late or refused too late; late outcomes | 7,680; 44 | 663; 10 |
| Refused; of those, 429s between mainland nodes | 10,269; 7,226 | 608; 251 |
| All mail with no radio: p50 and p99, ms | 271; 42,920 | 237; 4,462 |
| Adverts, billions; a node's ms a second | 3.6; 9.1 | 1.8; 6.7 |
| Control on the radios after their first minute | 24% | 12% |
| Machines that were not sound; with commits of over 0.1 s | 31; 8 | 32; 6 |

The slowest machine's commits took 0.5 s and not 6, so **part of the gain is the machines'.** The first row below leaves those out as ends, but not as relays.

| | Limit | Half | 90% | p99, or the last machine | Cores until the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A letter with no radio, both ends on sound machines | 123 ms; p99 489 | 194 ms | 698 ms | 1,977 ms | Whole run: nodes 25%, links 11%, stolen 16%, disk 3%, idle 45% | Before any fault, longer ways: p99 was 785 ms, and 308 under 4 hops against 1,036 at 16 to 19. It was 2.2 to 2.8 s while adverts raised the nodes' share from 14% to 37%. |
| The same with an end on one of the other 32 machines | The same | 369 ms | 1.3 s | 7.5 s | The same | Slower machines. Their slowest 1% waited 4.8 s for the 202. |
| A letter across a radio, of those that arrived | About 1 s | 4.2 s | 20 s | 112 s | Radios were 41 to 48% busy on average, 12 points of it with control | A fault: those offered as fibres failed and the power went had a p99 of about 2 minutes. Not traced. |
| Cold start, by machine | About 1 s | Never | Never | Never | Not recorded | Waiting for others: 6,601 nodes were unsettled, or knew other landmarks. [Starved processors elect too many](near-the-floor.md) in the simulator. |
| Power returns at 100 s, by machine | About 2.5 s | 11 s | 30 s | 44 s | Nodes 28%, links 12%, stolen 17%, disk 3%, idle 40% | Waiting for others: the last machine was 43% busy. Its 4,086 pairs took 4.2 s at the median, and 26 s at p99. |
| The split heals at 140 s, by machine | About 0.6 s | 12 s | 16 s | 32 s | Nodes 33%, links 14%, stolen 16%, disk 3%, idle 34% | A slower machine, with 490 ms a commit and 46% stolen. Its 22,726 pairs took 5.3 s at the median, and 15 s at p99. |

## What filled the radios

The same scenario at 6,000 simulated nodes, with 39 hamlets, has the same faults: control took 8.4% of the radios, and p99 across them was 111 s. Every packet on a radio was logged with its cause. Each row adds one change, on one seed.

| | Late letters | p99.9 of all mail, s | Control on the radios later, % | On every link, bytes a second |
|---|---|---|---|---|
| Before | 37 | 23.2 | 8.4 | 176 |
| No beacons for a half-open node | 25 | 18.1 | 5.4 | 157 |
| A stub polls all groups in one packet | 26 | 16.9 | 5.3 | |
| A gate takes the news of a name for a repeat of the answer about it | 19 | 17.1 | 5.4 | |

- **Beacons were the largest part,** 6% of the way in. A half-open clinic that holds a sender's mail back acknowledges nothing, so the sender took it for a poser and flooded the coast, again and again. [A closed node](half-open.md#a-dead-friend) had been cured of that. Three senders made 17 floods, and their number grows with the coast.
- **A stub heard of a heal up to 20 s late.** It polled each group in a packet of its own, within 4% of a radio of 3 kbit/s. In a hamlet of 16 homes on 5 kbit/s, twelve names that return one by one now wait 4.9 s on average, and waited 6.3.
- **A fifth of the records' bytes were repeats.** The last two rows are within one seed's noise.
- **The two minutes are outages.** Of the 17 letters that took over a minute, nine were offered in the 4 s before the blackout, and seven in the 9 s before the split. A first letter needs about that long to cross a full radio, so they waited for the way to return.
- **What is left of the control** is marks for friends on the other side, about 1.6% each way, polls, and the links' own acknowledgements.

**Wrong guesses.** That answers waited too long behind bodies at a gate: with four times the weight for signals, 32 letters were late, and 28 with twice the weight for look-ups too. The way in is simply full after a heal: 26% records, 20% signals and 33% bodies in one hamlet.
That a gate chose its friend across the radio for copies by mistake: it did so only where all but one of its other friends had drowned.

**What the adverts are.** In 4,000 nodes whose 26 hamlets lose their fibres, a far node passed on a hamlet's new landmark once in haste. A landmark that the hamlet already had took it 3 to 10 such floods, about 6 on average.
Its field is withdrawn, comes back by the radio, and is then mixed with stale levels of the lost way, which each new epoch lets in again. Telling those apart needs an epoch for each friend's offer. It was not built: 200 new landmarks in 30 s would still keep every link at its pace.

## The third run

**The question:** do the promises that are not about time still hold at full size, now that waiting letters leave notes at friends? And how much of the radios' 12% and of the late letters were beacons and slow polls?
Beacons grow with the number of drowned clinics times the number of nodes, and starved processors can cause their own, which the simulator does not show. So it takes the same 1,000 cores and the same scenario. It was first played at 6,000 nodes in the simulator, and at 600 on one machine.

48ef9f97, on yet other machines, 152 core-hours. **It was the worst of the three:** 13,084 letters were late or refused too long, 1,374 outcomes were late, and 2,095 offers were refused. None was doubled, reordered or misdelivered.
The judge calls 15 letters lost, as they were still pending past their deadlines. The five that it shows were all sent from two machines whose commits took 8 and 11 s on average, and whose hosts took half of their cores.

Ten machines had commits of over 0.3 s, against three in the second run. Of the mainland's letters between nodes that were never killed, offered outside the split, 4,906 took over 30 s. 4,872 of those had an end on one of the ten.
Between sound machines the median was 188 ms, and p99 4.2 s. Control took 10.2% of the radios.

**Part of that was the product's.** A message took 19.6 commits, and had taken 15.9. [The notes of waiting letters](waiting-letters.md#on-short-processors) went to every friend once a letter had taken a second, so a slow machine gave itself more to do. The simulator then showed the same, and it is fixed.

## The fourth run

**The question:** with those notes held back, do slow machines still drag their towns down, and does any letter stay pending? Only real hosts starve in that way, so it is the same run once more.

8792ce3f, 141 core-hours. **It still fails, and no letter was lost, doubled, reordered or misdelivered.** 1,297 were late or refused too long, 45 outcomes were late, and 1,355 offers were refused.
Four machines had commits of over 0.3 s, and the worst had 0.9. So the jams of the third run did not come back, but these were other hosts, and two runs cannot tell the fix from the luck.

| | Second run | Third | Fourth |
|---|---|---|---|
| Late letters; late outcomes | 663; 10 | 13,084; 1,374 | 1,297; 45 |
| The slowest machine's commits, s | 0.5 | 11 | 0.9 |
| No radio, all machines: p50 and p99, ms | 237; 4,462 | 250; 85,305 | 224; 6,743 |
| The same between sound machines | 194; 1,977 | 188; 4,163 | 192; 1,729 |
| Control on the radios after their first minute, % | 12.4 | 10.2 | 9.4 |
| Commits a message | 15.9 | 19.6 | 18.1 |

| The fourth run | Limit | Half | 90% | p99, or the last machine | Cores until the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A letter with no radio, both ends on sound machines | 123 ms; p99 489 | 192 ms | 658 ms | 1,729 ms | Whole run: nodes 24%, links 11%, stolen 14%, disk 3%, idle 48% | Waiting for relays. p99 was 0.75 s before any fault, 1.4 s as the fibres failed, and 2 to 3 s in the blackout and at the heal. |
| The same with an end on one of the other 28 machines | The same | 354 ms | 1.5 s | 13 s | The same | Slower machines. Their slowest 1% waited 8 s for the 202. |
| A letter across a radio, of those that arrived | About 1 s | 3.9 s | 19 s | 113 s | Radios were 40 to 45% busy on average | A fault: in the simulator, such letters were under way as a blackout or the split began. |
| Cold start, by machine | About 1 s | 101 s | 114 s | Never | Not recorded | Waiting for others: 305 nodes were unsettled, or knew other landmarks. Not traced. |
| Power returns at 100 s, by machine | About 2.5 s | 29 s | 40 s | 44 s | Nodes 25%, links 12%, stolen 15%, disk 4%, idle 44% | A slower machine, with 0.6 s a commit and 31% stolen. Its 4,131 pairs took 5.2 s at the median, and 37 s at p99. |
| The split heals at 140 s, by machine | About 0.6 s | 11 s | 22 s | 29 s | Nodes 32%, links 14%, stolen 13%, disk 4%, idle 38% | A slower machine, with 0.7 s a commit. Its 22,640 pairs took 4.8 s at the median, and 20 s at p99. |

Two outcomes were late in both the second run and the fourth. Each of their senders had lost all its friends but one to the flood. They were not traced further.

## What stands in the way

- **Before any fault, sound machines are within twice the limit:** 1.5 to 1.6 times at p50 and p99. In the weather they are at 3.5 times, and recoveries at more than ten.
- **The hamlets' landmarks are still heard everywhere.** In the second run there were 549 landmarks where the mainland needs 317. The nodes' share of the cores went from 14% to 35% between 15 and 35 s, when only links were failing. Regional fields for stubs are the next design to build.
- **Control takes 9.4% of a radio, against an aim of 3.** At 6,000 simulated nodes it is 5.4%. The other four points are not traced, and a real run cannot see what kind they are.
- **A radio of 3 kbit/s is full for most of a minute after a heal.** Each first letter brings a record of 200 bytes across, beside its question and its body.
- **The notes of waiting letters cost about two commits a message in this weather.** They are the price of a drowned sender's older mail.
- **A quarter of these machines are not sound,** and which ones differs with each run. A p99 over all of them measures their hosts as much as Voltmesh. A fair comparison of two versions needs both on the same machines.
