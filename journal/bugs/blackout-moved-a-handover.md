# A blackout gave a person's letter to the next holder of her name, or to the owner

**Found by** a tester, with `blackout_gives_old_mail_to_the_next_person` and `blackout_gives_a_persons_mail_to_the_owner`.

**Cause.** A letter's age is compared with how long the name has been held. Both ran on clocks that [a restart could put wrong](friends-corrected-no-ages.md).

**Fix.** Friends now mend both. A node has them time its restarts for 7 days after a name has passed on, as it does while mail waits.

**Test.** `TestAFriendTimesHowLongANameHasBeenAnothersThroughABlackout`.

**Cost.** The witness's notes for those days. A node with no date also writes its clock down every 5 minutes.

**What it leaves.** A restart that no friend has timed, and the witness's error of 2%. A sender does not say that an age is uncertain, which would let the destination hold such a letter back.
