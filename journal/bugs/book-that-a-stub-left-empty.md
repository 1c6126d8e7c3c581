# A hamlet's book stayed empty after its gate had opened

**Found by** the study of the hurricane, as a seed of `TestAHamletGetsItsMailBesideNodesThatKnowNoStubs` that failed with an unrelated patch. The hamlet's landmark had 5 pages of 36 for good, so letters to most names never left.

**Cause.** A book tells a stub only of its own pages, and counts the rest as told. When the stub ends its landmark starts over, but a neighbour that still saw it beyond a gate skipped those pages once more.

**Fix.** A book tells a neighbour of everything afresh when it stops sparing it. It also keeps a tie that such a landmark makes before the label has gone.

**Test.** Seed 5 of that test, with half of all nodes old, failed without the first part. The second has no test. The cost is one round of news for each tie.
