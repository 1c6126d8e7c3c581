# A restored authority could not overrule notices that were dated ahead

**Found by** a tester, on real processes. Version 0.7 has it too.

**How it showed.** An authority issued a role and two rights with its date a year ahead, and was then restored on a machine with the right date. Every `announce` failed with "check the authority's clock", which was right already.

**Cause.** A notice's number is the time of day, or one more than the last that the folder knows. The error did not say which time had to be passed.

**Fix.** The error gives that time. One command with the clock set past it is enough for each subject, as the authority then counts on from its own notice. A flag would spare the owner the clock, and was not added for so rare a case. So the tester's script, which only runs commands that the error names, still fails.

**Test.** The refusal in `cmd/voltmesh/bulletin_test.go`.
