# KT13: failed carried messages that settled minutes late

**Found by** the search, in 6 of 5,000 seeds with `--aim couriers`. Each was played again and shrunk.

| Seeds | What happens |
|---|---|
| 1490302779, 1490304108, 1490304591 | They shrink to one letter and three to five faults. Its courier goes off before it fails, and its destination restarts. It settles 2 s after the courier is back. That is [the stated wait](../../docs/couriers.md#what-couriers-cost), which the checker does not excuse. They now show that entry of the known issues. |
| 1490302887 | The sender and its only friend lose their disks. When the outcome is due, no running disk has a record of the letter. A later rollback brings one back, and the outcome comes as that catch-up ends. No design could be on time, so the checker asks too much. It is unchanged, and the seed is not listed. |
| 1490300275, 1490303604 | They pass, as their dice have moved, and could not be traced. |
