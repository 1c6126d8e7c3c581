# An alert stopped when its sender's disk filled

- **Found by** the fault search, seeds 292, 4971 and 13209 of `--aim alerts`. (T4)
- **Cause.** An alert's letters are written later and have no body, but each asked for the room of a new body. So an accepted alert ran out, while letters in the outbox would have left.
- **Fix.** An alert with at most 1,000 unsent names may use the reserve.
- **Test.** `TestAnAlertGoesOutThoughItsSendersDiskFills` failed before.
- **Left.** A longer one would use up the room for urgent mail and acknowledgements, since each name leaves an outcome. It waits. `TestALongAlertWaitsForNoDiskOrFriendOfItsSender` is expected to fail.
- **Undone.** The fix caused [PC5](pc5-alerts-take-the-urgent-room.md), which is worse. Its test is now expected to fail.
