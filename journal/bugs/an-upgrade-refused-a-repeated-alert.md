# An upgrade refused a repeated alert

**Seen** by a tester, on real processes: upgrade_refuses_a_repeated_alert (F96).

**Cause.** 891f273 left no receipts, so its finished runs looked like runs whose files were lost.

**Fix.** The first boot on a store of format 3 writes receipts for the alerts that have seen no catch-up. A crash before that costs only the refusal. Comparing the dates of files, as 891f273 did, was rejected: a wrong clock would give a double.

**Test.** `TestAListThatRanThroughUnder891f273IsSentAgain`.
