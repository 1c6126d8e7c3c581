# Unread photos let the log's index outgrow a router (F108)

- **Found by** a tester, with `unread_photos_let_sent_texts_kill_a_small_router`: it passed 30 MiB after 19,600 single readings.
- **Cause:** the log could have one more batch for each 2 KiB that was live, whatever the memory. A full inbox allowed 77,000.
- **Fix:** the memory budget bounds those too. The bound stays above what a round of trims may leave, or the log would be trimmed without end.
- **Test:** `TestBodiesEarnNoMoreBatchesThanTheBudgetHolds`.
- **Cost:** by arithmetic, a small board with a full inbox writes it again after 20,000 small batches instead of 75,000, and copies it again to a friend.
