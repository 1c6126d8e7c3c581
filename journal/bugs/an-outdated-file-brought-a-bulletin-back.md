# An outdated file brought a bulletin back

**Found by** a tester's storm on real processes (seed 6107). Just after a start, a node showed five ended bulletins and lacked three live ones.

**Cause.** Its log shows that the disk took no write for the last 5 s before the power cut. The node rightly showed changes meanwhile. At the start it answered from the old file before its friend, which was on, had been heard.

**Fix.** For up to 2 s after a start, reads and sends wait until one friend's lists and bulletins have come. A board that has some of a sender's bulletins now awaits that sender's list too.

**Cost.** A node that has a permit and reaches no friend shows its bulletins 2 s later.

**Left.** With no friend in that time, the old file is shown. A node that was switched off when the disk failed has the same file, and must show its warnings.

**Tests.** `outdated_file_brings_a_bulletin_back`, `TestABoardFromAnOutdatedFileIsUncheckedUntilItIsUpToDate`, `TestAStartGivesFriendsAMomentBeforeItShowsBulletins`.

**Rows that this bears on.**

- KJ14, a repeat with too low an age. A bulletin now leaves its sender only once it is saved, or after 2 s, so a repeat finds it in the file (`TestABulletinLeavesOnlyOnceItsSenderHasHadTimeToSaveIt`). That costs one sync. If the disk took no write, or was lost, and no friend is in reach, the sender sees the same as if the first call had never come. Only holding a warning back for a bad disk would avoid that. `TestARepeatThatNoDiskKnowsOfCountsFromItselfUntilAFriendIsHeard` pins it, in place of the test that was expected to fail.
- KA2 and KL43, too low a number. A restored sender already answers 503 until friends have given its numbers back, and `restored_sender_numbers_a_bulletin_too_low` holds. The wait adds a sender whose file alone is old.
- KL44, a tally that is forgotten past its deadline and behind 16 newer alerts, is the stated cap BU19, and no breach.
