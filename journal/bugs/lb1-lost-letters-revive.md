# LB1: a lost alert's letters came back to life

**Found by** the tester `t3-fix-mail`, on real processes. [CB3's fix](cb3-lost-alert-cannot-restart.md) caused it.

**Cause.** They were dropped only from memory, and at the next start any alert with that key gave them a body.

**Fix.** The loss of the body is written down, and earlier letters stay lost. A disk with no room for that record can still revive them.

**Test.** `TestANewListRevivesNoLetterOfALostAlert`.
