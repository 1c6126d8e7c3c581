# X4: After a loss, a cancel by key said "never taken" of a delivered message

**Found by** a tester who read the fixes to alerts and the page, on real processes.

**Cause.** It took "may be lost" for "no such id".

**Fix.** It answers as a question about the id does. The book also waits for a friend before it enters `unknown`.

**Test.** `TestWhatMayBeLostIsNotCalledNeverTaken`, which failed without the fix.

**Cost.** After any catch-up, a cancel by key of a message that was never taken says `unknown`.
