# An owed erasure took a message that it had spared

**Found by** a fixer (a model), with a tester's random page operations.

**How it showed.** A letter left the page when an old `data/` came back, though no erasure had taken it.

**Cause.** It was unread in the stand-in, so erasing what was read spared it. On the disk it was read, and the erasure that was owed there took it.

**Fix.** An owed erasure spares the received messages that the stand-in still has.

**Test.** `TestTheDiskKeepsWhatAnErasureInTheStandInSpared`.
