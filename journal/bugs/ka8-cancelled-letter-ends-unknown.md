# A letter that was cancelled before it left ended as `unknown` (KA8, F72)

**Found by** a tester: `ka8_cancelled_letter_ends_unknown`.

**Cause.** After a blind catch-up every older letter counted as having left, since the note of that may be lost. But no note follows a cancel.

**Fix.** A letter has never left if it failed with no era, and the log has lost nothing up to that failure. A deadline counts like a cancel. The sender's own era must have lasted, since a damaged copy leaves no hole.

**Wrong guess.** That the refusal needs a further bit. The sender already had the proof.

**Tests.** `TestALetterThatFailedBeforeItLeftExpiresThoughBothEndsLoseDisks`, and `ok/failed-unsent` in the model.

**A first try** went by the lack of a note alone. A test of upgrades showed that it then covered letters of 891f273, which could leave with no note. So the lapse now says it.

**Cost.** A new kind of record. One more byte on each lapse was tried first, and overfilled a friend's share.

**A trim made it a plain lapse,** which seed 6500987 of `search --aim mail` met. A trim now has a short form of this kind too, of the same size. `TestALetterThatFailedBeforeItLeftStaysSoThroughTrims` shows it.

**Left.** An alert's letters have only plain lapses, and so has a letter that lapsed on both branches of a fork. Those stay a true `unknown` after a lost disk at each end.
