# Senders shared slow links unevenly (KA59, stale)

**Found by** a fixer (a model), [while mending ages](ages-of-two-clocks.md). On seed 10 of 40, one sender got 0.652 of the other's rate.

**Now** all of the same 40 seeds give at least 0.70. The cause was never traced, nor which change ended it, so other dice may still show it.

**Test.** `TestABacklogDrainsNearlyAsFastAsTheKeepersCanCopyIt` plays seed 10 too.
