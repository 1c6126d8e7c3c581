# KB21: a letter that was offered as its node started went to replaced keys

**Found by** 1 of 200 seeds of a test, which had been made to wait a second.

**Cause.** The letter left before the notice had come, and then ended `unknown`.

**Fix.** It leaves only once its destination has answered. See [asking first](../f11-f12-asking-first.md).

**Test.** `TestNewKeysTakeOverANameWhateverOtherDisksHaveMissed`, without that wait.
