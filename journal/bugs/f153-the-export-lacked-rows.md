# The export lacked rows, and showed erased ones (F153)

**Found by** testers, with four scripts and a storm. Rows or their dates were missing with no `gap`, and an erased conversation with a person came back after a lost disk.

**Cause.** A sent message's line missed its outcome's commit if that had a body. Small rows spent the logbook's budget early, and nothing marked what then gave way. That is also the storm of seed 305252: played again, it lacked the 498 oldest received rows of a node with `GOMEMLIMIT=16MiB`. An undated outcome names no person, so her erasure missed it.

**Fix.** The line shares that commit, in a batch of its own if need be. Small rows merge before any goes. Dropped rows and a lost disk give a `gap`. The erasure of a person's conversation hides the undated outcomes of her whole node.

**Test.** The logbook's tests, `power_cut_takes_the_dates_of_sent_mail_from_the_export`, `shelters_log_forgets_after_1600_messages` and `erased_conversation_with_a_person_returns_in_the_export`. The storm's judge still excuses only the gap of a full disk.
