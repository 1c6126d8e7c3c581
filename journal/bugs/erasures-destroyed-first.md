# A refused erasure had destroyed something

**Found by** a tester (a model): `refused_removal_erases_a_persons_conversations` and `kj2_refused_erasure_takes_the_copies`.

**How it showed.** A call got 507, and her conversations, or friends' copies of one, were gone.

**Cause.** Both destroyed before the write that could be refused.

**Fix.** They destroy last. A name's record lists the trays of its last 64 removed holders, so a start finishes a removal, also on an old disk. Erasing every folder that the log does not list was rejected: she may only be missing until a friend returns.

**Test.** `TestAnErasureThatIsRefusedHalfWayLeavesTheCopies`, `TestARemovedPersonsBookStaysErased` and `TestAStartErasesWhatARemovedPersonLeft`.

**Cost and what is left.** An erasure that fails half way is cut off, and must be repeated. Her messages in the log are [a bug of their own](erased-mail-stayed-on-the-disk.md).
