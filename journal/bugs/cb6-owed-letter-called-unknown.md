# CB6: an alert's letter was called unknown, and was then sent

**Found by** the tester `t3-clients2`, on real processes. A friend had the alert but not its later letters. After a lost disk, the id of one was `unknown`, and then `delivered`. A cancel of it changed nothing.

**Cause.** An id with no record counted as lost, though the alert was about to write that letter again.

**Fix.** A question or a cancel has the alert write it first.

**Test.** `TestALostLetterThatItsAlertStillOwesIsNotUnknown`. **Cost.** After a catch-up, an entry in memory for each name that is unsent.
