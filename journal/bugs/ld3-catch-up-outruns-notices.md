# LD3: a catch-up chooses between two parts of a list of notices

**Found by** a tester of the fix to [OD6](od6-backup-calls-a-friend-revoked.md), on real processes, in 7 of 8 runs. (A8, K3)

**How it showed.** OD6's loss, from an image with an empty `data/`, 20 newer notices and a link of 32 kbit/s.

**Cause.** My first fix waited three round trips for further notices. That is no time on a link that is not yet measured, and leaves out the time that a packet takes.

**Fix.** A catch-up that has given up a revoked friend by itself chooses only 12 s after that, and after the last part of any friend's notices.

**Cost.** Such a catch-up takes 12 s longer. The owner's own give-up does not wait.

**Test.** `TestACatchUpHearsALongListOfNoticesBeforeItDoesWithoutARevokedFriend` failed before.
