# RA7: a friend that was cut off was never refilled

**Found by** the tester `t2-record`, on real processes. A friend lost its disk while its link was cut. A later lost disk made mail `unknown`, though the status said `covered`.

**Cause.** Talk through the mesh ended with the friend's answer, so it was never refilled.

**Fix.** It goes on until the refill is done, and `covered` waits for that.

**Test.** `TestAFriendWhoseLinkIsCutIsRefilledThroughTheMesh`.

**Cost.** A friend that admits a loss gets copies through the mesh while it is refilled.
