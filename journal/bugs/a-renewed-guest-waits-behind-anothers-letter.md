# A renewed guest's mail waits behind a letter that was for someone else (open)

**Found by** a tester, on real processes. Version 0.7 fails too.

**Cause.** A sender's claim names only its last entry, for any tray. A veiled tray takes that sender's mail once her own cursor covers that entry, and her reader passes no old entry.

**Why it is open.** Letting the letter in when the last entry is another's is not safe. An earlier entry of that sender may be hers, unread and at an absent friend, and the new letter would pass it. A fix needs a claim for each person, or a proof that all of the sender's entries are in hand. Neither was built.

**Test.** `TestARenewedPersonGetsMailFromOneWhoWroteOnlyToHerNode` is an expected failure.
