# The lab's own cost, and a model of starved processors

## The problem

In the hurricane of 40,000 processes on 1,000 one-core machines, the lab took 4.7 ms of processor time for each node and second, beside the
node's 6.3. Its relay was over 1 ms late with 26% of the packets, and nodes answer lateness with more packets. The simulator passed the same scenario.

## The floor

A packet must be read from a stand-in and written to its node, which wakes that process. On these machines the write alone takes about 25 µs,
and a wake-up of the relay about as much. So the relay's floor is two system calls a packet, and what can go is its own wake-ups.

## What was done

| Change | Why |
|---|---|
| The relay sleeps until its next delivery, at least 0.5 ms, and does not wake for what nodes send. It reads in bursts, with raw calls. | The kernel stamps each packet, so it need not be read before the shortest link could deliver it. |
| The same loop reads the trunk. | A goroutine on Go's poller cost a second wake-up for each packet from another machine. |
| Memory is sampled from `statm`. | `smaps_rollup` walks every page. The last reading still uses it. |
| Niceness -20 in place of -10. | Forty busy nodes left the relay a fifth of the core. |
| Towns are split among machines by bisection. | Strips from west to east cut most links. |

They were measured together, in one run each: a hurricane of 1,000 real processes of 245135b on 25 one-core machines, 100 s, seed 41001.
The runs of the new lab had its profiler on. The gain of each by itself was not measured.

| | Old lab | New lab |
|---|---|---|
| The lab, ms a node-second | 3.0 | 1.5 |
| Packets over 1 ms late | 19.3% | 7.2% |
| The node, ms a second | 2.8 | 2.4 |
| p50 and p99, ms | 142, 2,528 | 126, 1,464 |

After this, 42% of the lab's time is in `sendto`, 7% in reading, and about 20% in waiting and waking.

Not built: sending a frame to the other machine early, with the delay that it has left. That would save one of two wake-ups for packets that cross machines.

## The model

With costs as measured, no network that is small enough for a test starves: a node of 3,000 has a quarter of the packets and a ninth of the adverts of a node of 40,000.
`--strain` multiplies the cost of packets and wake-ups, and its square that of adverts and the directory's bytes. Cores differ in speed by up to two, as rented ones do.

On 245135b, a hurricane of 3,000 nodes (160 s, seed 1) at `--nodes-per-core 40 --strain 9` has 106 late letters and a p99 of 9.4 s. Its cores are 44% busy in the calm, 97% in
the worst 20 s and 79% half a minute after the last fault. The real run of 40,000 had 25%, 96% and 92%. So the model is harsher in the calm, and milder afterwards, because its
books are still small and fill sooner.

The base costs are those of a warm core. Against the real run above, a strain of 2.25 fits. In the five seconds after the blackout, the split, the restart and the heal,
the real cores were 70, 47, 64 and 46% busy, and the modelled ones 69, 47, 68 and 38%. In the calm the model is too low, at 12% against 22%: it leaves out clients, and a wake-up
of an idle machine costs more. Its p99 is too low as well, at 639 ms against 1,464.

Stubbing the ciphers was considered, to make the simulator faster. They are about 12% of its time, so they stay real.
