# Repeats of one pending photo filled the disk

**Found by** a tester (a model): `persons_repeats_fill_the_disk`.

**How it showed.** 780 repeats with one key took 64 MiB.

**Cause.** Each entered the body again, and pending lines are outside every bound.

**Fix.** The repeat of a pending message adds no line.

**Test.** `TestTheRepeatOfAPendingMessageTakesNoRoom`.

**Cost and what is left.** None.
