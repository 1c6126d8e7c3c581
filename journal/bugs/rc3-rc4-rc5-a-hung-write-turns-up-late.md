# A friend's hung write turned up after a catch-up (RC3, RC4, RC5)

**Found by** the tester `t-core`, on real processes, with three scripts. A friend's disk hangs with a copy in flight, the node loses its disk and catches up, and the write then ends.

**How it showed.** A new letter ended `unknown` at the second catch-up (RC3), an `expired` letter entered the inbox (RC4), and one that had been read was called `expired` (RC5).

**Cause.** After 15 s the keeper answered without the batches of that write. They then came as a late stretch, after the node had gone on without them.

**Fix.** The keeper offers them from memory, and so it does those of a failed write, which may be on its disk after a restart (`keeper/unsynced.go`). The first catch-up rules on them. They count as no copy, so a verdict that was never safe is shown only once it has one.

**Considered.** Making them void, which would lose a letter that was accepted with one copy. Mending the three rules for late stretches, which would leave the second catch-up, and make RC5's letter `unknown`.

**Tests.** The three in `internal/node/hung_writes_test.go` failed before. RC3's script holds. The other two stop in their set-up, as the letter is now delivered and there is no second catch-up. With those steps left free they hold.

**Cost.** A list in the answer, which 843aa44 skips. A keeper holds one failed write in memory for each friend, until a write succeeds.
