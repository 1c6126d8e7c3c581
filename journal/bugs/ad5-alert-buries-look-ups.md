# AD5: an alert makes urgent letters wait for its look-ups

**Found by** a tester of the fix to [RD8](rd8-short-alert-waits-behind-a-long-one.md), which caused it, on real processes. (B6, T5)

**How it showed.** Behind 32 kbit/s and 40,000 absent names, two alerts to 250 more made urgent letters between them take 83 s and longer. They had taken 7 s.

**Cause.** I had let alerts of up to 256 names use the line of single offers. That serves the newest first, and about 2.5 questions a second there.

**Fix.** Only alerts of up to 16 names use it.

**Cost.** Alerts of 17 to 256 names wait as they did before RD8's fix.

**Test.** `TestAnAlertPushesNoEarlierLettersLookUpBack` failed before.
