# A link that loses most packets can make an age too low (open)

**Found by** a fixer (a model), while measuring KA54 again. All figures are simulated.

**How it showed.** Search seed 2008063 read a letter of 40.4 s with the age 35.5 s. Of 80 seeds of that network, two had a wrong age.

**Cause.** The answers of those seconds came undated, and the sender then takes the youngest age that its round trip allows. A link dates nothing until it has a reading of its friend's clock. Only five answers give one unasked. At 50% loss, 13 of 300 links joined without one, and at 65%, 49.

| Tried | Links without a reading, at 50 and 65% | Why it was dropped |
|---|---|---|
| 48 answers give one, after any loss | 8 and 37 | It mends too little, though none of the 80 seeds had a wrong age. |
| 48 short frames of any kind do, until the link joins | 2 and 6 | It leaves some. |
| The same, also after it joins | At most 1 | `TestASlowWireCarriesLittleWithoutAnAnswer` failed. |
| The same, if over a quarter is lost and the wire is not slow | At most 1 | `TestABusyWireThatFallsFarBelowItsRateIsNotFlooded` failed. |

Neither failure was traced. A full queue looks like loss, so the readings may add bytes where those cost most.

**Test:** `TestALossyLinkKnowsItsFriendsClockWhenItJoins` is expected to fail.
