# A pouch was never in turn, though its sender was told to switch off (F102)

**Found** by a tester at 9ca07a8: `sender_with_new_keys_is_told_to_switch_off`, `many_failed_letters_stop_carried_mail` and `repeated_key_blocks_carried_mail`.

**Cause.** A pouch follows the destination's last letter only if it names that, since a sender on an image might not know of it. It could name none of older keys, and only 256 failed ones. A repeat of a key also held up the rest, though its number never becomes the last.

**Fix.** Naming a letter names the earlier ones of its boot, and all of older keys. A letter with a verdict holds up none. In the model these are `laterImplies` and `passRepeats`; it has no keys.

**Wrong guess.** "Any last below the pouch's oldest" is not enough: an image numbers a later letter lower, and the model then reads out of order.

**Left.** A sender that has forgotten or lost every outcome for a name, and has restarted since, still needs two trips.

**Tests.** `TestNoNumberOfFailedLettersHoldsUpACarriedOne`, `TestASenderWithNewKeysNeedsOneTrip`, `TestARepeatInAPouchHoldsUpNoOtherLetter`. It costs a walk over the failed letters at each review.
