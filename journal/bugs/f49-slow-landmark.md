# F49: a slow landmark off the path delayed a first letter

**Found by** the tester `mesh`, with `slow_bystander_delays_new_name`: 51 to 54 s over a path of 1.2 s.

**Cause.** A cable is at most 40 nepers, so a link of 8 s looks as near as one of 0.3 s. Two towns both took the slow node for their nearest landmark of lower rank, and their pages met only there.

**Fix.** A landmark whose tie to lower rank answers news no sooner than in 3 s ties to the next of lower rank too, up to four in all.

**Test.** `TestASlowLandmarkOffThePathDelaysNoNewName` fails without it. The script now takes 8 s.

**Cost.** A bridge whose queue stays over 3 s may get up to three more ties for each landmark that is tied across it, until an answer is quicker.
