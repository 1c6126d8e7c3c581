# A half-open node that kept writing stalled its own fetch

**Found by** the search: in `flood` 2000300080 the node was whole 314 s after its last friend was back.

**Cause.** A keeper put off its resend whenever the stream moved in either direction. A half-open owner sends copies while it fetches, so one lost datagram held the fetch up until the owner had been quiet for 2 s.

**Fix.** Only an acknowledgement of the keeper's own data puts the resend off. A friend on 0.7 still stalls.

**Test.** `TestALostPartOfAFetchGoesAgainThoughItsOwnerKeepsWriting`.

**Cost.** None found. The node of that seed is whole after 2.4 s.
