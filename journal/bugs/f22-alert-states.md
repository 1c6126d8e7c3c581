# F22: an alert's states were false, or went back

- **Found by** the testers `clients` and `record`, in five scripts, and by `t-clients` (`alert_says_expired_once_outcomes_are_forgotten.py`). `delivered` became `unsent` or `expired`, and a name that was `expired` got the alert.
- **Cause.** States were saved every 30 s and served as true. "No such id" was taken for "never sent", and a cancel that had been refused stayed in memory.
- **Fix.** A name's state is that of its letter, which a trim folds into the alert's record. A name with no letter is `unconfirmed` when the alert ends, and `expired` only once every friend has that mark and no catch-up lies between.
  After a catch-up its destination is asked.
- **Not chosen.** Always asking the destination is simpler. But the cancel of a long urgent alert would then start 50,000 look-ups, and use up the ids that a corrected list needs.
- **Tests.** `TestAnAlertOutlivesTheMemoryOfItsLetters`, `TestAnAlertEndsAtItsDeadlineAndOnlyEveryFriendMakesThatFinal`, `TestAnImageDoesNotCallAnAlertExpiredThatArrived`, `TestARefusedCancelOfAnAlertChangesNothing`.
- **Cost.** With a friend off, names that were never sent stay `unconfirmed`. Reading an alert gets 503 while the node starts.
