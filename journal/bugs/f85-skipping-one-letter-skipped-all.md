# Skipping a refused letter skipped all (F85)

**Found** by a tester at 9ca07a8: `skipping_a_refused_letter_skips_all`. The pager got 0 of the 5 texts behind a photo that it refused.

**Cause.** The manual's `inbox --reader NAME --ack` acknowledged everything.

**Fix.** Under a forward's name that command takes one message. A new flag would have left the released command as it was.

**Cost.** Each refused message takes one run. **Test.** `TestSkippingForAForwardTakesOnlyTheRefusedMessage`.
