# A link that loses most packets made an age too low

**Found by** a fixer (a model), while measuring KA54 again. All figures are simulated.

**How it showed.** Search seed 2008063 read a letter of 40.4 s with the age 35.5 s. Of 80 seeds of that network, two had a wrong age.

**Cause.** The answers of those seconds came undated, and the sender then takes the youngest age that its round trip allows. A relay dropped each date until its link had a reading of the friend's clock. Only five answers give one unasked. At 50% loss, 13 of 300 links joined without one, and at 65%, 49.

**Fix.** A dated packet waits at the link that brought it until there is a reading, and the link pings for one meanwhile. No date is dropped between two current nodes, whatever is lost. The seed's age is right.

**Cost.** Such a packet waits for one round trip that works. No other packet moves, so no pinned seed changed.

| Tried before | Links without a reading, at 50 and 65% | Why it was dropped |
|---|---|---|
| 48 answers give one, after any loss | 8 and 37 | It mends too little. |
| 48 short frames of any kind do, until the link joins | 2 and 6 | It leaves some. |
| The same, also after it joins | At most 1 | `TestASlowWireCarriesLittleWithoutAnAnswer` failed. |
| The same, if over a quarter is lost and the wire is not slow | At most 1 | `TestABusyWireThatFallsFarBelowItsRateIsNotFlooded` failed. |

All four made the bad case rarer, and added bytes where it had not happened.

**Tests:** `TestADateCrossesALossyLinkThatHasJustComeUp` fails without the fix. It replaces a test that asked for a reading as the link joins, which neither is needed nor would be enough: the friend's end can join first. `TestALossyLinkThatHasJustJoinedSoonReadsAClockThatIsWaitedFor` has that test's seeds.

## Two ages that are limits

**KL31, a link that is always slower one way.** [Two histories](../limits.md#unmeasured-time) give every node the same readings, and [an attempt to refute that](../dates.md#an-attempt-to-refute-the-limit) found only links that had once been quick, which are fixed. No wait tells them apart, and `age_s` has no value for "unknown".

**KA11, a piece that crosses a restart, with one end on 891f273.** If that end is the destination, the mistake is in its code. If it is the sender, its piece has a reading of the destination's clock and no boot. In one history that was read from this boot. In the other it was read from the last boot, whose clock happened to show the same and whose disk is lost, and this boot's answer is still on its way. The destination gets the same bytes, and to refuse both would stop all mail from that release. With the disk intact, a boot could choose a clock far from the last one's. That was not built: the chance is 1 in 4 million for a piece that comes 2 s after the start, by arithmetic. It ends with the upgrade.
