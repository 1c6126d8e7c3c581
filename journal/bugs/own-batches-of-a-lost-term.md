# A catch-up drops the node's own batches, as their term is lost

**Found by** the fault search: seed 110230444 of `--aim disks`, one of 40,000. (B2)

**How it showed.** A node catches up while its only friend cannot write, and accepts a letter. The friend restarts. Damage then takes the node's record of that term, and leaves the letter. The node logs "nothing lost", and has no letter.

**Cause.** Batches of a term that no disk has were kept [only in doubt](a-lost-term-drops-its-batches.md). The friend had the term in memory, and could not write that it had lost anything.

**Fix.** A batch that the node itself wrote shows that its term had opened. If no disk has that term, the catch-up is in doubt.

**Tried.** The same for fetched batches. A friend that has lost nothing and holds no such term shows that it never opened, so those stay void.

**Cost.** Such a catch-up begins a new era, so mail that was under way to the node can end `unknown`.

**Tests.** That seed, and a case of `TestABatchOutlivesTheRecordOfItsTerm`. Both failed before.
