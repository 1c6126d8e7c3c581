# A follower was told of false ends after a restore

**Seen** by a tester, on real processes: follower_calls_live_bulletins_ended_after_a_restore.

**Cause.** The 503 for a cursor ended with the first bulletin that came back.

**Fix.** It lasts while friends have listed bulletins that have yet to come, for at most two minutes, if the node has no trace of one of the cursor's.

**Test.** `TestABoardKnowsThatLostBulletinsAreStillArriving`.
