# RD8: a short alert waits for the look-ups of a very long one

**Found by** the core's tester, on real processes, with no fault. (B6, T4)

**How it showed.** Behind 32 kbit/s, an alert waits for 40,000 names that are off. An urgent alert to five homes that are up takes 84 s to over 150 s. Plain letters take 1 s.

**Cause.** Only a single offer's look-up went ahead of the line. An alert's waited for the next round through all absent names.

**Fix.** The letters of an alert to at most 16 names are as prompt as single offers.

**Left.** A longer alert waits as before. Its look-ups would [push those of single offers back](ad5-alert-buries-look-ups.md). `TestALongAlertDoesNotWaitForTheNamesOfAnother` is expected to fail.

**Cost.** Up to 16 more look-ups at once in the line that single offers use.

**Test.** `TestAShortAlertDoesNotWaitForTheNamesOfALongOne` failed before.
