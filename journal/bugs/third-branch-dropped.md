# An image that was put back twice lost the second try's mail

**Found by** the fault search, as seed 83100534 of `--aim mail`.

**How it showed.** One image is put back twice, and each time a letter is accepted before a friend is heard. The second letter was on the node's own disk, and the catch-up dropped it. It never had an outcome. (B2, K3)

**Cause.** A key is a place, with one bit for the branch. So a term had room for two branches, and `keepTail` dropped any third.

**Fix.** Seven more bits of a key count the term's branches (`maillog/fork.go`). Each further one is a fork, whose lost branch is all that the term had by then. So the rules for two branches apply in turn.
Keys that earlier versions wrote stay as they are.

**The same mistake elsewhere.** Three branches can also come to light in one catch-up, if two friends each hold one. Two then shared their keys, and a cursor of either skipped entries of the other. Each is now set apart in turn.

**Tests.** `TestMailAcceptedEachTimeThatAnImageIsPutBackIsKept` and `TestThreeBranchesThatComeToLightAtOnceHideNothingFromACursor` failed before, and the seed passes. The model has only one unnoticed rollback in a run.

**Cost.** A term has 2^40 places, and no longer 2^47. A 129th branch of one term is still dropped, in doubt. A reader that has read on an image of an earlier branch gets that branch's unacknowledged mail again.
