# After a restart, a phone skipped a bulletin that came late

**Found by** a tester (a model), with `restart_makes_a_phone_skip_a_late_bulletin`. "The dam has broken" never rang.

**Cause.** With its bookmark gone, `since=ID` passed all that is listed before that id. Bulletins are listed in the order of their sending, and not of their arrival.

**Fix.** With no bookmark, the phone gets all bulletins in force, unless its id is the first.

**Test.** `TestAStreamThatLostItsBookmarkSkipsNoBulletinThatCameLate`.

**Cost.** After its node's restart, a phone can get those in force again, with the same ids. The manual allows that.
