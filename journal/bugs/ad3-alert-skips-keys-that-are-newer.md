# AD3: after a catch-up in doubt, an alert skips a name with new keys

**Found by** a tester, on real processes. It is the cost of [the fix to CD7](cd7-alert-under-old-and-new-keys.md).

**Cause.** A letter that may have left counts as having gone to the keys that its name had when the alert began. If the name has newer ones, it is `unknown`.

**Not fixed.** The node cannot tell two histories apart: the name's turn had not come, or its old keys had the alert and the record of that was lost. To send it is right in the first, and a double in the second. `unknown` says so aloud, and a double does not. It is a known issue.

**The other form** needs an alert that a build after 843aa44 and before 002be46 stored, with no generations in its record. No such build was released. The tester saw an alert of 843aa44 arrive.

**Cost.** Nothing has changed. The owner must send to that name again.

**Test.** `TestAnAlertInDoubtGoesOnToANameThatGotNewKeysBeforeItsTurn` is expected to fail.
