# KB33: mail for cut-off names got 429 for another link's load

**Found** in the real hurricane, before this round: 9,434 offers.

**Cause.** A name with no way was judged by the tightest limit of any field until its queue had missed four times. A refused offer makes no queue, so that never came.

**Fix.** That limit is assumed only while the name may yet be found. A known name whose anchors are out of reach has none. Nor has one that a landmark says is not listed, which a look-up asks it to say while any limit is in force.

**Test.** `TestACutOffNameIsNotJudgedByALinkThatLeadsElsewhere`. Without the fix, 4 or 5 of its 8 offers are accepted. The real hurricane was not run again.

**Cost.** One flag, which 843aa44 ignores, and one short answer for each such name. The first offer still waits 2 s, and is refused if no landmark has answered by then.
