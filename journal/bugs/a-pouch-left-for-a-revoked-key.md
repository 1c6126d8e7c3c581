# A pouch left for a revoked key

**Found** by a new tester at 9ca07a8: `pouch_leaves_for_a_revoked_key`. Eight seconds after its own `announce`, a sender gave out a letter that was sealed for the stolen key.

**Cause.** The destination's keys were checked only before sealing.

**Fix.** Each release checks them, a revocation withdraws the pouch, and a letter for keys that are out is not called carried. It costs nothing.

**Test.** `TestNoPouchLeavesForARevokedName`.
