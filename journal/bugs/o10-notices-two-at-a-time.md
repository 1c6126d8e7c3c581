# O10: old notices held up a new or restored node for minutes

**Found by** the tester `t-operator`, with `many_notices_hold_up_a_restored_node`: 600 notices took 61 s over an idle link of 200 ms, and mail for a replaced name waited for its own.

**Cause.** One parcel was on its way at a time, with two notices in it, and the oldest went first.

**Fix.** Up to 32 parcels are on their way, and each is filled. They never take two turns in a row while anything else waits. News goes first.

**Tests.** `TestManyNoticesCrossALongLinkInTime` (188 of 4,000 came in 20 s without it) and `TestANewNoticePassesOldOnesOnAThinLink`.

**Cost.** A long list takes up to half of a busy link's parcels. The wire is unchanged. A thin link still needs the time of the bytes, about 140 for each notice.
