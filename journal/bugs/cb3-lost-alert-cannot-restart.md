# CB3: a lost alert that was started again never reached some names

**Found by** the tester `t3-clients2`, on real processes. [Storing the body once](large-alert-stops-short.md) caused it.

**Cause.** The small letters fitted at a full friend, and the alert did not. After a lost disk they were cancelled for want of a body, and the new alert took them over as they were.

**Fix.** Such a letter counts as lost, like its alert, so the new alert writes it afresh. Its key keeps it from arriving twice. A letter now names its body, and needs no record of the names to find it.

**Test.** `TestAnAlertThatWasLostWithoutItsLettersCanBeStartedAgain`. **Cost.** 8 bytes in each letter's record.
