# KB17: an image and a second loss give a wrong answer

**Found by** the search, in 400 of 100,000 seeds, and the model.

**Cause.** The friends that could show the image to be old have lost what they held.

**Open.** Every friend in reach now has a recent mark, so it takes more losses. See [F8](f8-images-and-lost-ids.md).

**Test.** `TestAnImageAndLostKeepersMakeNoFalseExpired` is expected to fail.
