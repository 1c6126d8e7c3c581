# A catch-up dropped unread mail and history (F147, W40)

**Found by** a tester, with five scripts. A disk that was away for one run, a passing read error or the owner's own copy left the page without lines that a disk had, and no gap said so. Nor did one after a friend was given up.

**Cause.** Unread mail that a program had freed had no copies. A catch-up took a friend's form of a batch, or a later trim, as proof that the disk's own rows were dead.

**Fix.** Unread mail gets copies, a catch-up only adds to the disk's rows, and one test decides whether there is a gap. The costs are in [the decision](../history-that-stays.md).

**Test.** `rescue_test.go` and `gap_test.go` of `apps/conversation`. `passing_read_error_loses_unread_texts_for_good` needs texts with no copy, so its friend now has little room; it and its case `copied` both fail on 0.7. Two tests of `erase_test.go` had expected the loss, and now expect the message.
