# The page on a hung disk hung other calls

**Found by** a tester (a model): `page_on_a_hung_disk_hangs_acks_and_cancels`.

**How it showed.** Acknowledgements, cancels and the page's calls never answered.

**Cause.** They waited for the book's mutex, which a write held.

**Fix.** An acknowledgement does not take that mutex. Calls of a book are cut off once it has been held for 20 s, and later ones get 503.

**Test.** `TestCallsEndWhileTheDiskHangs`.

**Cost and what is left.** A goroutine for each call. A rewrite that takes over 20 s counts as a hang until it ends.
