# A letter for old keys blocked carried mail

**Found** by a new tester at 9ca07a8: `letter_for_old_keys_blocks_carried_mail`. The sender was told that it could switch off, and the letter for the new keys did not arrive.

**Cause.** The pouch asks about the old letter, and the next waited for it, though new keys can never take it.

**Fix.** A letter that has left for older keys holds up none. It costs nothing.

**Left.** A letter for an earlier era of the same keys still holds others up until its sender has the receipt. With `ask_first = false` the sender may take it back and send it again, so to pass it would fail it early.

**Test.** `TestALetterForOldKeysHoldsUpNoneForTheNew`.
