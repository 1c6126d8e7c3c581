# After a restart, a repeated call was confirmed with no copy (CD2)

**Found by** a tester, on real processes, with `cd2_repeat_after_a_restart_is_confirmed_with_no_copy.py`.

**How it showed.** A node was restarted while an offer, an alert, a cancel or an acknowledgement waited for its copy on a slow link. The repeat was answered at once, though the friend was connected. A lost disk then undid it.

**Cause.** The fix of [F39](f39-a-backlog-blocks-new-mail.md) let a mark stand in for a large backlog. A new boot did not know what had been confirmed, and took all that an earlier one had written for such a backlog.

**Fix.** The node's state says how far the log was confirmed with no friend (`Log.noteAlone`), and only that may be copied late. A note that is missing errs on the safe side: new mail waits for the copies.

**Test.** `TestAnOfferThatARestartCutOffWaitsForItsCopyWhenItIsRepeated`. The model has no confirming alone. Search seed 111300972 had the same cause, and is pinned.

**Cost.** One more state record for each 4 KiB or more that is confirmed alone, and at most an eighth of those bytes. After a restart, new mail waits for the copies of what was unconfirmed, as it does with no restart.
A store of an earlier release has no note: see [LD1](ld1-backlog-stops-mail-at-the-upgrade.md).
