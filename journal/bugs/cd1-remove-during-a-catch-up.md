# CD1: removing a conversation during a catch-up got 200 and did nothing

**Found by** the tester `t4-clients`, on real processes.

**Cause.** [QC3's fix](qc3-removed-conversation-returns.md) asked for the notes, and took the error of a closed mailbox for none. With no file either, there seemed to be nothing to remove.

**Fix.** The call gets that error, which is 503.

**Test.** `TestRemovingDuringACatchUpIsRefused`.
