# A fork was placed in the middle of a boot

- **Found by** `search --aim history`, seed 764201099, at 6f3d672b. A reader with a cursor got `delivered` twice after its node had run on an image.
- **Cause.** A friend had batches of the lost branch, but not the first of their boot. The log then only guesses that all lower places lead to them, so the node's own boot seemed to begin before the fork. Each of its later batches became a branch of its own, 18 in all, and the cursor went back to the start of one. Such batches had been dropped until that commit.
- **Fix.** If the lost boot's birth is missing, the own branch begins where its boot did.
- **A wrong guess.** Parting the boot once, at its first batch past the lost ones, left one fork and still repeated an outcome.
- **Test.** The case "or the birth of the lost one" of `TestWhatACatchUpKeeps`.
