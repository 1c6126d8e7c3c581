# An older unmute undid a mute

**Found by** the search: `flood` 63000223 and `apps` 7702180. Version 0.7 has it too.

**Cause.** After a second lost disk, a half-open node had not heard of the term before, which only an absent friend held. A new mute could not name that term. Once the node was whole, its unmute and the mute had no order, and the deletion won. The list of friends has the same rule. Tokens do not use it.

**Fix.** A running boot is later than all others, which deletions already relied on. A row that this boot made while half open now outlives other boots' tombstones, and is written again with their boots named. The first try did that for every term, and `TestAForkIsJoined` failed: on an image, a grant may rest on what the tombstone ended.

**Left open.** A restart before the friend returns ends that knowledge. The order in which half-open eras ended would cover it, but a disk that comes back can make that false, and a removal would then lose. These two histories seem to leave the same records. In one, a lost disk had the unmute, and the present disk the later mute. In the other, the present disk had the mute, was swapped for one that had the later unmute, and was put back. The name rings in both, as a silent emergency is worse. Nobody has yet tried to refute that, so it is not listed as a limit.

**Test.** `TestAGrantOutlivesAnOlderRevocationThatTurnsUpInItsBoot` fails without either half of the fix. **Cost:** one more record for each such row, and one more pass over the tombstones as the log opens.
