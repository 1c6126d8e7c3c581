# LB8: a list in another order is a second alert under its key

**Found by** the tester `t3-fix-mail`, on real processes. The cancel that the second run names leaves the first alert going. With no key, a run that was interrupted under 843aa44 and is then sorted arrives twice (LB9).

**Cause.** An alert's id, and that release's file of a run, depend on the order of the names.

**Open.** No fix was tried. Ids that ignore the order would have to keep matching those that 843aa44 gave.

**Test.** `TestAListThatIsSortedUnderItsKeyIsTheSameAlert` is expected to fail.
