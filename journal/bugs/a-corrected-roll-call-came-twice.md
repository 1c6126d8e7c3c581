# A corrected roll call came twice

**Seen** by a tester, on real processes: corrected_roll_call_asks_everyone_twice (F96).

**Cause.** The choices, type and reply_to are part of an alert's key, so a list that was corrected without them was a new message.

**Fix.** The node works out the key that the request would have with the fields of each alert with that text. If one matches, it answers 400 `key_reused`, as for a single message. Stored keys stay as they are.

**Test.** `TestACorrectedListIsRefusedIfItLacksTheChoices`.
