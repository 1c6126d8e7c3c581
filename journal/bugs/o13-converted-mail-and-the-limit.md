# Converted mail did not count toward the inbox's limit

**Found by** the tester `t-operator`, with `upgrade_leaves_old_mail_out_of_the_inbox_limit.py`. The inbox held 152 of its 128 MiB, with no warning.

**Cause.** The inbox counted only its own entries. **Fix.** It adds those of the archive.

**Test.** `TestConvertedMailCountsTowardTheInboxsLimit`, which failed before. **Cost.** None.
