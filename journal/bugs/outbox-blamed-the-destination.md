# The outbox blamed a destination for the sender's own disk (F71)

**Found by** a tester, with `outbox_blames_the_destination`.

**Cause.** A letter whose outcome cannot be written is set aside with those that lack a copy at their destination, and all of those were said to wait for `room`.

**Fix.** It is said to wait for `copies` of its outcome, as one whose outcome is being stored is. That costs nothing.

**Test.** `TestASenderWithNoRoomForAnOutcomeDoesNotBlameTheDestination`.
