# CC2: names behind a loaded link held up the rest of a list

**Found by** the tester `t-clients`, on 900 real processes with no fault. A shelter on a clear path, last on the list, got an alert over 30 s late.

**Cause.** An alert rested for a second after 16 refusals in a row, however long its list.

**Fix.** It rests after a fifteenth of its unsent names, so each is tried every 15 s.

**Test.** `TestLettersForNamesThatAreOffDelayNoLongAlert`, which was an expected failure.

**Cost.** While all are refused, a list of 50,000 takes 3,300 looks at the directory a second.
