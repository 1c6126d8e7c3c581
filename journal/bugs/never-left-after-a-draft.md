# `never_left` was said of a body that had gone ahead (F69)

**Found by** a tester, with `body_that_was_sent_is_said_never_to_have_left`.

**Cause.** The answer went by `left`, which means that the letter can be taken. A draft does not set it, and taking a letter back clears it.

**Fix.** Both mark the letter as exposed. Neither is logged, so after a restart every letter that may have been drafted or taken back counts as exposed.

**Test.** `TestALetterWhoseBodyWentAheadIsNotSaidNeverToHaveLeft`.

**Cost.** After a restart, `never_left` is not said of a body of 64 to 1,520 bytes, or of one that a trim has dropped. A record for each draft would have cost a sync before it left.

A second tester found the case of taking back, with `carried_letter_is_said_never_to_have_left`.
