# CB4: alerts to homes that were off stopped every later alert

**Found by** the tester `t3-clients2`, on real processes. After four alerts to 40,000 names that were out of reach, a fifth to one live home stayed `unsent` and expired.

**Cause.** Alerts may have 150,000 letters waiting, and those for absent names stay until their deadline.

**Fix.** Past that, an alert still writes to names that are found, up to 187,500 letters. Such letters soon settle.

**Test.** `TestLettersForNamesThatAreOffStopNoLaterAlert`.

A live name late in a long list of absent ones still waited, until [CC2's fix](cc2-refused-names-hold-up-a-list.md).
