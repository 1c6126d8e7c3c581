# Adding a guest who has a forward expired her waiting mail

**Found by** a tester, on real processes, at a shelter with new keys.

**Cause.** A forward for her name makes her a successor if the log may have lost an earlier holder's row, as it has with new keys. A successor's row had the time of the handover, so all waiting mail was an earlier holder's.

**Fix.** In the first era of new keys her row says that she may be a successor, with no time. She gets the waiting mail. The forward still needs her `person_id`: settings from a backup may have one of a guest who has left.

**Test.** `TestAGuestWithAForwardGetsTheMailThatWaitedAtNewKeys`.

**Cost.** One spare bit of the row.

The same tester found that a new name no longer starts a person's forward at a half-open node. That is meant, since a renewal with no proof may be of another holder. The manual now names the `person_id` there too.
