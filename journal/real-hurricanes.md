# Hurricanes on real machines

All runs are of real processes, 40 to each one-core virtual machine, and each was made once. The machines differ in speed by up to two, and their network's tunnels took 3 to 10% of each core.

## The problem

245135b collapsed in a hurricane of 40,000. The cures were found in the simulator ([lazy-adverts.md](lazy-adverts.md), [warm-restart.md](warm-restart.md) and the two entries on links), so these runs check them.

## The roofline

At 1,000 processes a packet cost about 140 µs in the node, with the alarms that go with it, and about 130 in the lab and the tunnel. A core that 40 nodes share is thus full at about 100 packets for each node and second.
A profile of 200 nodes on a busy machine is flat: the node's own logic takes 27%, commits 17%, sending 10%, and the poller and scheduler 18%. So only fewer wake-ups can help, and none of the work went into the daemon.

## Rehearsals

8,000 processes on 200 machines, 200 s, seed 41006. Neither run had a violation.

| | ec618cd | 3452b3b with the changes below |
|---|---|---|
| p50 and p99, ms | 154, 3,952 | 144, 1,916 |
| Cores busy in the worst 20 s | 82% | 53% |
| Packets and adverts, millions | 43, 105 | 38, 83 |

The first had lazy adverts, riding acknowledgements and the warm restart, and still kept all cores over 80% for 20 s after the heal. The second added longer gaps and a shared beat under lag, and narrowed fields
only after a calm. They were not measured apart on real machines.

## 40,000 processes

`harborline.py --nodes 40000 --seconds 300 --weather hurricane --seed 31102`, on 1,000 machines.

| | 245135b | 3c38b59 |
|---|---|---|
| p50 and p99, ms | 352; 105,253 | 166; 3,322 |
| Late or refused; settled late | 58,582; 14,689 | 589; 3 |
| Refused | 3,167 | 9,460 |
| Cores busy: worst 20 s; 30 s after the last fault | 96%; 92% | 63%; 45% |
| Packets and adverts, millions | 867; 3,546 | 405; 1,210 |
| Processor, ms a node-second: node; lab | 6.3; 4.7 | 3.8; 1.9 |
| Landmarks; false link deaths | 414; 3,501 | 310; 982 |
| Routing state at the end, KiB | 87 | 718 |

It no longer collapses, **but it still fails.** Nothing was lost, repeated or reordered. The judge took 34 s.

Copying the files to the machines took longer than planned, so time 0 came about 55 s after the launch. 307 nodes, probably the landmarks, had not settled, and the cores were 44% busy at first.
Allow 140 s for the copy, and take the start time after it.

## What is left

None of these is traced to its end.

| Finding | What is known |
|---|---|
| 9,434 offers got 429 | 95% were for names beyond the split, from 160 to 210 s, at 5,876 senders. They break no time limit, but a sender that is cut off should go on accepting. By reading: a name that cannot be found is judged by `Tightest`, the worst limit of any field, so one loaded link anywhere refuses mail for all such names. |
| 307 of the 589 late rows are refusals too | 219 of the 589 were for town-39, and 87 for its shelter-215. They begin at 110 s, just after the split, so that town probably hung on one full link. |
| 242 of the 589 have an end that lost its power | Over half of all the letters that arrived late did so within 40 s. |
| Tables peak at about 10,000 fields | That is inferred from their capacity, which is never given back. A storm ends with 65 KiB. The starved hurricane shows it too (160 KiB for 463 fields). The likely cause is the wide fields of the dark towns' survivors, which spill over when the power returns. |
| A second hump of load, 45 s after the heal | Fields narrowed all at once. d4464fa narrows them in steps, and came after this run. |

A hurricane of 40,000 in the simulator should show the first four, and has not been run on this code.

## Asking first, at 40,000

**The question:** does today's node keep every promise in a hurricane of 40,000 real processes, 40 to a core, and if not, what do the late letters wait for?
One machine cannot answer it. Its 1,280 processes pass, but they have 54 landmarks and not 300, and a node's packets at a fault grow with those. The simulator passes at 40,000, but it did so at 3c38b59 too.
Nor can a smaller fleet: 8,000 real processes passed just before 40,000 failed. So it takes 1,000 cores. They are 125 machines of eight, which start in a fifth of the time that 1,000 take, and so cost about half.
Three such machines first try the commands, with a power cut and a cut of the network.

### The first run

b6c0559, `harborline.py --nodes 40000 --seconds 300 --weather hurricane --seed 820001`. On top of the weather, two machines lost their power from 80 to 125 s, and two were cut off from 230 to 260 s.
It took 185 core-hours. Eight cores share their 320 processes, which is kinder to a busy clinic than the single cores of the earlier runs.

| | 3c38b59 | b6c0559 |
|---|---|---|
| Violations | 592 | **0** |
| p50 and p99, ms | 166; 3,322 | 201; 1,715 |
| Refused | 9,460 | 111 |
| Cores busy: at first; worst 20 s; 30 s after the last fault | 44%; 63%; 45% | 29%; 58%; 31% |
| Packets and adverts, millions | 405; 1,210 | 280; 884 |
| Processor, ms a node-second: node; lab | 3.8; 1.9 | 4.0; 1.8 |
| Routing state at the end, KiB | 718 | 106 |

**The aim of 1,000 ms is missed.** In calm spans p99 is 660 to 750. About 14,000 of the 854,550 eligible letters took over a second, where 8,545 may. Two moments have nine tenths of them:

| | Over 1 s | What they met |
|---|---|---|
| The heal, across the split | 4,200 | The median was 4.0 s for those offered in its first 2 s, 2.8 in the next and 1.6 in the third. |
| The heal, on one side | 3,700 | The median machine was 85% busy for 5 s, and 71% for 5 more. The 65,000 letters that had waited arrived at up to 16,000 a second, five times the usual load, on top of the new fields. |
| The restart | 4,800 | 25 machines started 40 nodes a core within seconds, and were full. About 1,800 offers took over a second to be accepted. |

All but one of the refusals were 503 from a node that was catching up, and 90 of them came from one machine. It was 80% busy before any fault, against a median of 25%; time that its host took counts as busy.

A start costs about 50 ms of processor in its first 1.5 s (one node among 80, on a busy machine, three times). So 40 take two seconds of their core. The profile is flat: opening the store 7%, reading and checking
the folder 7%, key exchanges 6%, packages' set-up 4%, and packets most of the rest. Nothing in it was worth a change of its own.

### The second run

**The questions:** do the backlog's turns and the smaller wave of adverts bring p99 under a second? And does the divided directory keep the promises on real processes? Books divide only past 11,000 nodes, and one machine
holds 1,280. The starved model puts the gain at a half to two thirds of the heal's slow letters, but it has been too kind before. The scenario and the machines' faults are the same, so that only the code differs.

| Other machines, 185 core-hours | b6c0559 | dfb38b9 |
|---|---|---|
| Violations | 0 | **389** |
| p50 and p99, ms | 201; 1,715 | 193; 1,162 |
| Over 1 s in the heal's first 10 s: across the split; on one side | 4,200; 3,700 | 3,500; 1,000 |
| Over 1 s at the restart | 4,800 | 3,700 |
| Slowest resume, s; p99 of the backlog | 28.9; 9.4 | 27.3; 16.5 |
| Packets, millions; a node's ms a second | 280; 4.0 | 270; 4.1 |
| Largest process, MiB; routing state, KiB | 39; 106 | 24; 136 |
| Not settled 108 s after the launch | 0 | 103 |

The aim is still missed. The turns freed the mail that stays on one side. What crosses the split still takes 2 s at the median if it is offered in the first 2 s. The slower cold start is not traced.

**The violations** were failed letters that stayed `unconfirmed` for up to two minutes after the heal. All had failed at least 5 s before it, so their senders had stopped looking and only followed a landmark's arrivals.

- **Wrong guess:** that a page which returns with no new line makes no arrivals. A test of that passed at once, since the book does note them.
- **Cause:** an agent fetched one packet of each group's arrivals every 4 s. After the heal it was far behind, and passed on a gap with each packet. Its followers polled only once they had reached the last arrival, which they never did.
- **Fix (8c1167d):** a follower polls at each gap, and an agent asks again at once while answers are full. They were not measured apart.
- **Check:** the same weather in the simulator with `--groups 4`, and only the rows from around the blackout. At 9,000 nodes, 40 violations became none, and at 4,000 one did. At 1,500 the fault does not show. No real run has had the fix.

### The third run

**The questions:** on a new seed, does the hurricane of 40,000 real processes now have no violation, and a p99 under a second? The fix of the late outcomes has only been simulated.
So has the heal's: the real one queued 400 to 1,100 packets on a few of its 191 links, which no run on one machine has shown. And the restart's fix is for a cost that the simulator does not charge at all.
The target names this size and 40 processes to a core, so it takes the same 1,000 cores. The seed is 970001, the machines' faults are as before, and the nodes get 130 s to settle.

**It passes.** It ran once, at fb58696, and took 192 core-hours.

| | dfb38b9, seed 820001 | fb58696, seed 970001 |
|---|---|---|
| Violations | 389 | **0** |
| p50 and p99, ms | 193; 1,162 | 186; **783** |
| Refused | 80 | 1 |
| Over 1 s in the heal's first 10 s: across the split; on one side | 3,500; 1,000 | 980; 320 |
| Over 1 s at the restart | 3,700 | 3,100 |
| Slowest resume, s; p99 of the backlog | 27.3; 16.5 | 19.5; 16.8 |
| A node's ms a second; cores busy in the worst 20 s | 4.1; 57% | 3.6; 48% |
| Largest process, MiB; routing state, KiB | 24; 136 | 22; 96 |
| Settled | not in 98 s | in 67 s |

- **The heal** has most of the gain, and by about the share that [the simulator gave](first-links-back.md). Nine tenths of its slow letters are now offered in its first 2 s.
- **The restart gained nothing that can be shown.** The second run had one overloaded machine with about 650 of those letters, and this run had none. So [the waiting polls](mass-restart.md), which halved them on one machine, did not carry over.
  These 10 s are now the worst, with a p99 of 4,666 ms. About 980 offers in them took over a second to be accepted, while 40 nodes started on each core.
- **The seed and the machines differ too,** so not all of the gain is the code's. That machine cost the second run about 1,300 slow letters in all. As many more here would still be under the 8,533 that may take over a second.
- In the other windows p99 is 630 to 740, but for the blackout's (1,171), the split's (890) and the heal's (1,666).
