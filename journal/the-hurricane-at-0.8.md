# The hurricane of 40,000, with 0.7 and 0.8 on the same machines

## The question

Does 0.8 meet the hurricane's targets at full size, apart from the luck of the hosts? A quarter of rented machines are slow, and which ones differs with each rental, so bf5794b4 and the new version play the same scenario on the same machines.

One machine holds 1,280 processes, with a sixth of the landmarks, an undivided directory and eight hamlets. The simulator charges nothing for a start or for a disk that 320 nodes share. [Smaller fleets have passed](real-hurricanes.md) just before 40,000 failed. So it takes 1,000 cores, as 125 machines of eight.
Three such machines first try the commands, one of them with a capped disk, which one machine cannot have beside sound ones.

## The rehearsal

`coast.py --nodes 960 --seed 3 --seconds 100`, real processes, with one machine's disk capped at 1,500 operations a second. Each version ran once. [Shared syncs](one-commit-for-all.md) are the likely cause of the gain. The later build also let the ends of notes ride, which was undone.

| | bf5794b4 | 272bed31 |
|---|---|---|
| Violations | 1,011 | 0 |
| A commit on that disk, s | 7.4 | 1.5 |
| Letters with an end there: p50 and p99, s | 23.7; 90 | 4.1; 13 |
| Letters between the other two: p99, ms | 561 | 623 |

## The runs

`coast.py --nodes 40000 --seed 820417`: 258 hamlets, and 558,584 offers in 200 s. The new version ran first, and then the old one on the same machines, for 260 core-hours together. Each ran once.

**A mistake:** one machine's files from the old version's run were too large to fetch, and the machines were given back before that was seen. So the first two columns both leave out that machine's 358 nodes as ends. With them, 82d28603 had 58 violations and not 49.

The first run showed false stubs on the mainland, and hamlets that got no mail for half a minute ([regional-fields.md](regional-fields.md)). They had shown at no smaller size. So the question of the repeat was whether any letter is still late with those faults mended. It took 140 core-hours.
**The repeat had other machines, with newer processors.** Its calm p99 is 3 to 5% lower, so the last column is not the code's gain alone.

| | Limit | Target | bf5794b4 | 82d28603, same machines | 46cc9aca, other machines |
|---|---|---|---|---|---|
| Violations, all of them late letters or refusals | 0 | 0 | 470 | 49 | **10** |
| p99 with no radio, between sound machines, ms | 489 | 980 | 1,727 | 1,689 | **1,125** |
| Power returns: 90% of the machines have resumed, s | 2.5 | 5 | 14.6 | 10.5 | **9.9** |
| The split heals: the same | 0.6 | 5 | 14.5 | 9.3 | **8.3** |
| A cold start has settled on every machine, s | About 1 | 30 | 79 | 55 | **49** |
| p99 across a radio, since its way was up, s | About 1 | 15 | 48 | 25 | **22** |
| Control on a radio after its first minute, % | | 3 | 8.8 | 4.8 | **4.5** |
| Commits a message | | 16 | 18.3 | 17.6 | **18.1** |
| Offers refused | | | 1,015 | 222 | 102 |
| p99 with no radio and an end on a slow machine, s | | | 15.8 | 5.9 | 2.1 |
| Adverts, billions; packets, millions | | | 1.80; 375 | 1.15; 298 | 0.78; 249 |
| A node's processor time, ms a second | | | 6.4 | 5.5 | 4.3 |
| Machines that were not sound | | | 3 | 2 | 8 |

**Every target is missed.** No run lost, doubled, reordered or misdelivered a letter, or gave a late outcome. These hosts were kinder than [the earlier ones](where-the-time-goes.md), of which a quarter were not sound. So the old version's 470 violations, against 1,342 then, show the luck of hosts and seeds.
The p99 since a way was up counts only letters that arrived. The limits are those of the earlier scenario, which has another seed.

## Where the time goes

This is the repeat, from `voltmesh-lab check --times`.

| | Limit | Half | 90% | p99, or the last machine | Cores until the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| A letter with no radio, both ends on sound machines | 123 ms; p99 489 | 171 ms | 568 ms | 1,125 ms | Whole run: nodes 16%, links 9%, stolen 9%, disk 1%, idle 65% | Bursts of work, and starts. See below. |
| The same with an end on one of the other 8 machines | The same | 358 ms | 801 ms | 2.1 s | The same | Slower machines. |
| A letter across a radio, with its outages | About 1 s | 2.6 s | 8.0 s | 31 s | Radios were 31 to 33% busy on average | A fault, or a full radio. |
| Cold start, by machine | About 1 s | 28 s | 31 s | 49 s | Not recorded | Not traced. The last machine was sound. |
| Power returns at 100 s, by machine | About 2.5 s | 8.3 s | 9.9 s | 15 s | Nodes 30%, links 12%, stolen 10%, disk 1%, idle 47% | Waiting for others: the last machine was 26% busy over the run. Its 4,066 pairs took 3.7 s at the median, and 9.0 at p99. |
| The split heals at 140 s, by machine | About 0.6 s | 6.5 s | 8.3 s | 9.1 s | Nodes 31%, links 13%, stolen 12%, disk 2%, idle 43% | A slower machine, with 26% stolen. The 22,270 pairs took 3.0 s at the median, and 6.6 at p99. |

These are the 475,473 letters with no radio, without the two machines whose own median was over 400 ms. 7,263 took over 980 ms, and 4,754 may.

| The first that fits | Letters | Over 980 ms | p50 and p99, ms |
|---|---|---|---|
| An end had started on a lost disk in the last 30 s | 2,489 | 557 | 255; 9,831 |
| An end had started in the last 10 s | 5,293 | 1,707 | 569; 5,348 |
| Offered in the heal's first 8 s | 21,322 | 2,052 | 241; 2,636 |
| In the 20 s of the blackout and the flood | 40,648 | 915 | 198; 1,349 |
| As the fibres failed, the coast split or the power returned | 90,284 | 578 | |
| All others | 315,437 | 1,454 | 172; 839 |

## What it costs in small networks

Real processes on one machine of 32 cores, in turn. No run had a violation. The new version's third run had an overloaded host, and the lab's relay was late with 18 to 39% of its packets.
The changes were timed together here. Their own journal files have each one's part, mostly from the simulator.

| | bf5794b4 | 350f73fe |
|---|---|---|
| Storm of 1,000 (seed 82011, 60 s): p99, ms | 434, 445, 445 | 419, 450, 778 |
| A node's ms a second | 3.1, 2.9, 3.1 | 2.8, 2.9, 6.3 |
| `shapes.py radio` on 1,200 (seed 82012, 100 s): p99, ms | 1,766, 1,781, 1,767 | **2,142, 2,066, 2,319** |
| Across a radio: p50, s | 1.7, 1.7, 1.7 | 2.0, 1.9, 2.2 |
| The same after its first minute: p99, s | 3.7, 4.0, 4.1 | **7.5, 7.4, 4.3** |
| Control on a radio then, % | 14.9, 11.3, 10.6 | 1.8, 2.5, 3.3 |

**The radio coast was not to get worse, and it did,** by about a fifth at p99. The simulator shows half of that on the same scenario (1,623 against 1,786 ms). Among its slowest 1%, waits for a repeat rose from 177 to 507 ms a letter, look-ups themselves got no slower, and queues fell from 589 to 243. The slowest letters left in the 15 s after a fibre failed. Some went to an old address, and some came to a destination that did not answer a stranger's question until its repeat, 6 s later. No fix was tried.
The changes stay, as the large hurricane has a tenth of the late letters with them. `coast.py` on 1,200 real processes (seed 82013, three runs each) also gains: p99 went from 2.6–3.1 s to 2.3–2.6, and its three late letters went.

## What stands in the way

- **Late letters.** The five that the report shows all have an end in a hamlet, behind 3, 5 or 10 kbit/s. They were not traced. The promise is still broken at this size, so it stays a known issue.
- **p99, and both recoveries.** Half of the slow letters meet the heal or a start. In those 10 s, threads queue for a core 10 times as long as they run, against about once in the calm, while the cores are on average 45% idle. So the work comes in bursts, on some machines at a time.
  The heal's and the restart's adverts are [as many as before](dying-floods.md), and [quicker resumes](quick-resumes.md) put their mail into the same seconds. A node's profile is [still flat](cost-of-a-wake-up.md): in a real hurricane of 200 at 8e5b627e, no function of its own took 2%.
- **A clinic on a lost disk** waits about 9 s for its drowned friends before it opens by half. In a simulated `flood` of 1,000, the slowest letters were of this kind too.
- **The cold start** waits for [elections among machines that are still starting](cold-start.md). Nine machines in ten are within a second of the target.
- **Radios.** In the simulator, the bodies and certificates that wait for [the fullest hamlet](a-radio-after-an-outage.md) need 18 s at 3 kbit/s. Its control has five parts of 0.5 to 1.1%.
- **Commits.** Five records on three disks and one note make 16, and the other notes the rest. Letting their ends ride saved about half a commit, but [kept idle links loud](commits-that-ride.md), and was undone. Shared syncs do not show in this count.
