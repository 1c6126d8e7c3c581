# An older unmute undid a mute

**Found by** the search: `flood` 63000223 and `apps` 7702180. Version 0.7 has it too.

**Cause.** After a second lost disk, a half-open node had not heard of the term before, which only an absent friend held. A new mute could not name that term. Once the node was whole, its unmute and the mute had no order, and the deletion won. The list of friends has the same rule. Tokens do not use it.

**Fix.** A running boot is later than all others, which deletions already relied on. A row that this boot made while half open now outlives other boots' tombstones, and is written again with their boots named. The first try did that for every term, and `TestAForkIsJoined` failed: on an image, a grant may rest on what the tombstone ended.

**After a restart.** Two histories were said to leave the same records. In one, a lost disk had the unmute, and the present disk the later mute. In the other, the present disk had the mute, was swapped for one that had the later unmute, and was put back. But a term's number is the date, by the node's clock or its friends', and that tells them apart. So the mute now stands if both signs agree: its term has the higher number, and the log has just left that term. One wrong sign leaves the name ringing. To silence it falsely takes a disk that is put back and clocks that all go back.

**After a give-up: tried and undone.** The second sign also counted a log that went on from the mute's term without the other. A tester then had a later unmute lose, on real processes: a give-up after the mute, a second lost disk, and clocks that were behind. A catch-up prefers the branch that was whole, so that sign showed nothing. To let an unmute of the running boot win would not do, as its disk can be lost too. Only the date is then left to tell the order, so the name rings.

**Left open.** A mute whose older unmute comes from a friend that was given up (`...ThatAFriendWhichWasGivenUpBrings`). And a mute, or a friend's entry, that is written on an old image whose lost branch removed it: `apps` 3100000044. `TestAForkIsJoined` pins that side. A real node writes a friend's entry again at its next look at the settings.

**Test.** `TestAGrantOutlivesAnOlderRevocationThatTurnsUpInItsBoot` fails without either half of the fix. `...AfterARestart` shows the rest. `TestARevocationEndsAnOlderGrantThatItHadNotHeardOf` and `TestARevocationEndsAGrantFromBeforeAGiveUpThoughTheClocksGoBack` show the other side. **Cost:** one more record for each such row, and one more pass over the tombstones as the log opens.
