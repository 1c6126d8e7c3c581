# A timer stood in for a sync (F150)

- **Found by** the tester of one node's limits, with syncs of 1.2 to 6 s.
- **Showed as** a confirmed bulletin that a blackout took, a used link that worked again, and a slow disk that was called full. `announce` failed, and a forward was said to fail for good.
- **Cause.** Waits of 2 or 3 s ended in a success or a refusal, whatever the disk was doing.
- **Fix.** [Calls wait for a disk](../proof-of-a-sync.md) for up to 40 s, and then answer `result_unknown`. A small file remembers a save that ended late.
- **Tests.** `TestABulletinIsKeptOnlyOnceADiskHasIt`, which replaces the test of a friend's acknowledgement, the row's three scripts, and `slow_disk_fails_an_announcement_and_a_forward`.
- **Cost.** With syncs of 6 s, both calls take 12 s and not 2. A sender whose disks have failed needs a friend on 0.8 for a 202.
