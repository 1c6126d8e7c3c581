# A bulletin outran the notice of its key

**Seen** by a tester, on real processes: returning_home_drops_the_new_offices_bulletin.

**Cause.** It was dropped while the old notice stood, and never sent again.

**Fix.** It is kept, and hidden until the notice comes.

**Test.** `TestABulletinThatOutrunsItsSendersNewKeyIsShownOnceThatComes`.
