# KB39: 429 by the limit of a thin link that leads elsewhere

**Found** by the fault search before this round, in seed 30093616: mail for a friend on 10 Mbit/s was refused by a link of 14 kbit/s.

**Cause.** A notice's limit held for the name for over 10 s, whichever link it came from.

**Fix.** It counts only for a name whose own field does not reach the sender. Within that field the voltages show the whole way. The seed passed with it, and failed without.

**Test.** `TestANoticeLimitsOnlyAWayThatVoltagesDoNotShow`.

**Still open.** A flood is judged by its strongest way alone (`TestSeedsThatAreKnownToFail`), and busy processors refuse mail too.
