# Mail misread the dates of notices

**Found by** a tester (a model), as leads on [dated notices](a-restored-authority-could-not-revoke.md).

## A new date dropped letters that were arriving

A letter of 60 kB took 8.9 s instead of 2.6, in one run on real processes. Mail took any news of a name for a change of keys, and dropped its pieces.

**Fix.** Mail hears of news only if some name's generation or revocation has changed with it.

**Test.** `TestANoticesNewDateCostsNoLetterThatIsArriving`.

## Outdated keys can return

Keys that only lack the latest date get their name back if the authority enrolls them again. The outbox noted that a letter accepted meanwhile could reach only the next generation, which was false. No wrong state was seen.

**Fix.** Only a revocation or a tie raises that bound. Neither can be undone.

**Test.** `TestTheEarliestGenerationNeverFalls`.

## Left as it is

A link to 9ca07a8 exchanges the dated notices at each start, which took 26 kB with 200 names. That is a stated cost of the dates.
