# The lab excused unwritable friends, and counted dropped batches (KB45, KB46)

**Found by** the independent check of the lab, by reading.

**KB46.** The simulator's ledger read every batch on a friend's disk, also those below its floor, which no catch-up is offered. It now loads the shelf as a keeper does.
`TestABatchBelowTheFloorIsNoCopyThoughItIsOnTheDisk` shows it. The audit of real processes was not changed.

**KB45.** The judge owed no arrival, 202 or catch-up while friends could not write. It now does, and one case of `TestFaultsThatOnlyTheSimulatorPlays` went from `ok` to `late_resume`.
The search also draws hung disks (`--aim disks`).

**Excuses that are left.** `unconfirmed` may last while no friend of the destination can write. `unknown` is allowed after a lost disk if friends were full or could not write,
which is wider than the cases that remain (kb19-kb6-only-a-mark.md). No copy is expected where a friend's share is under four times the node's mail.
