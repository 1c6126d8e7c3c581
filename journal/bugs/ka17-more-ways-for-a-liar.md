# A liar had more ways to stop mail (KA16, KA17)

**Found by** reasoning, and left by [the first fix](ka16-a-liar-stopped-mail.md). All figures are from the simulator, with mock members. Each test fails without its fix.

| Lie | Cause | Fix | Test |
|---|---|---|---|
| Thirty members send all the beacons that they may | A link dropped whatever came beyond its ration. | A beacon waits up to 30 s, and those go first whose origins have sent the fewest. The ration is as it was. | `TestMembersCannotUseUpALinksRationOfBeacons` |
| Posing as both ends, just past the fork | The fork took the liar's copy first. And each call moved both trails, so one that worked went back to the liar. | A relay that holds a beacon takes a copy by another link in its place. Only the trail that it has used is held. An end that hears the caller on its own trail leaves every other call unanswered. | All 15 cases of `TestMailGetsPastAPoserOfEitherEndOnEitherWay`; that one takes 123 s |
| Posing as a node that writes to many | It calls for three names a minute. One receipt of 30 was missing after a minute. | When its calls run out, it floods one beacon that all follow. | `TestAPosersVictimCanWriteToManyNames` |
| All landmarks ignore look-ups | Honest ones are silent about an unknown name too. | After ten silences on clear ways, a look-up asks to be told of an absence. After eight more, the name is a suspect. | `TestMailGetsPastLandmarksThatAllIgnoreLookUps`, 159 s |

**Cost.** With no liar, `search --from 5200000 --seeds 1000` and `survey --from 5200 --seeds 24 --nodes 120 --bytes` print the same as before.
A liar on a trail that passes questions and drops only bodies may now last one call longer. That is reasoned.

## Left

| Lie | Attempt | Test, expected to fail |
|---|---|---|
| All landmarks answer that a name is absent | Calling for absent names too brought the letter in 126 s. But honest networks then flood beacons for names that are off, and `TestNobodyCallsForANameThatIsOffOrMistypedOrCannotWrite` failed. | `TestMailGetsPastLandmarksThatAllDenyAName`, whose landmarks used only to be silent |
| Urgent bodies that join the true sender's way before a relay | An allowance for each destination fails as soon as the liar forges that too. A relay would need a signature on each body. The mail goes on as ordinary. | `TestNobodyCanSpendAnothersUrgentAllowanceOnItsOwnLink`, which now forges both names |

By reasoning, liars that call for many honest nodes still get those nodes' first answers ahead of a pair that has called several times. A poser that gives its field a limit has no test.
