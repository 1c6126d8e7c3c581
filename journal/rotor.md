# The rotor

## The problem

Shares of current must become choices of link, with little state. At peak a node forwards about one message a second over
800 fields, so one field's turn comes every few minutes.

## Published methods

Weighed on paper, from memory. Only the chosen one was built.

| Method | Taken or left |
|---|---|
| A weighted die | Left. Its error grows as the square root of the packets. |
| Hashing each flow to a path (ECMP, WCMP) | Left. It keeps order, but a heavy flow lands on one link, and mail resequences anyway. |
| Rotor-router (Propp), one rotor a field | Left as it stands. It needs state in every row, and a rotor that turns so seldom never evens out. |
| Low-discrepancy sequences from a hashed phase | Left. They count packets and not bytes. |
| Deficit round robin (Shreedhar and Varghese) | Left. It sends runs on one link, and needs fixed weights. |
| **Smooth weighted round robin, which is the greedy rule for Tijdeman's chairman problem** | Taken, in bytes, with one credit for each link that all fields share. |

## What was measured

- With new random shares and sizes for each of 20,000 packets, no link is ever more than two full packets from its share.
- On three parallel paths, 500 messages split within 0.03 of the currents of a direct solve.
- The price of a shared credit: only each link's total is exact. One field's own split can be off while others interleave.
- The strongest link has 92% of the current on average (simulator, 1,000 and 40,000 nodes). So at this leak the rotor does little.
  [rivals.md](rivals.md) found that "always the strongest link" carries the same load, and that prices do the spreading.

## Queues

A price takes seconds to act. After a partition healed at 2,000 nodes, 2,600 packets waited at one 250 kbit/s link while its
neighbours idled. So a queue over 30 ms now weakens its link's current at that node alone. Together with separate lanes and
fewer repeats of look-ups, that took the p99 of those ten seconds from 11.5 s to 5.3 s (simulator, one run each).

Wrong guess: the first test counted bytes on each path, and acknowledgements of receipts, which all come back one way, added 6%
to it. It counts messages now, with a tolerance of 0.03 in place of 0.05.
