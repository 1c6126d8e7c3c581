# A second erasure left its texts on the disk

**Found by** a tester (a model), with `second_erasure_leaves_its_texts_on_the_disk`. It took no fault, and showed in 6 of 7 storms with erasures.

**Cause.** The purge remembered how far it had looked. That included batches which it had passed because they were newer than the erasure, so the next erasure skipped them.

**Fix.** A new erasure takes the purge back to the first such batch.

**Test.** `TestASecondErasureTakesWhatTheFirstHasLookedAt`.

**Rejected.** Starting over at each erasure. Frequent ones would keep a long log's end from being reached.
