# Each restart repeated the bulletins behind a refused one

**Found by** a tester (a model), with `refused_bulletin_makes_each_restart_repeat_the_rest`. A webhook got 9 bulletins 36 times.

**Cause.** A forward's cursor stays before a refused bulletin, and the ids of those that had passed it were only in memory.

**Fix.** They are saved with the cursor.

**Test.** `TestARestartRepeatsNoBulletinThatHasPassedARefusedOne`.
