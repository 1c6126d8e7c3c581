# A name that was given again brought back a removed person's mail

- **Found by** a tester (a model) who read how removals of 0c78beb7 are imported, and then played it on real processes.
- **How it showed.** A friend that had been given up brought 43 of her 60 letters. They were listed under a stand-in name, and stayed on the disk. If nobody got her name, or she was removed after the upgrade, none came back.
- **Cause.** 0c78beb7 left no tombstone. The place of its removal was that of the name's row, and the next holder replaced that row.
- **Fix.** The change that gives the name again also writes a tombstone, as of that place. One as of now would also take mail that came for her while the log lacked the removal.
- **If 0c78beb7 itself gave the name again,** her tray is known to be removed, but not when. To erase all that turns up for it would lose mail that came while the log lacked the removal.
  But the successor's row knew of the removal. If the log had as much when a letter came as when that row was written, the letter is from before the removal. The log's account of its late stretches and forks can tell that, so nothing is written for it.
- **Not chosen** (reasoned). Reading the removal's own record, which any trim takes. Or taking the successor's row as the removal's place, which erases such later mail.
- **What is left** takes a fork of the letter's term, or older records that came back between the letter and that row. The removal was then either among those records or later than the letter, and once its record is trimmed no disk differs. The letter is kept, under a stand-in name. A second reader did not refute that for a trimmed log. Until the trim, the record would tell.
- **Tests.** `TestGivingANameAgainKeepsWhatAnEarlierReleasesRemovalCovers`, `TestAnEarlierReleasesRemovalHoldsThoughThatReleaseGaveTheNameAgain`, and both cases of the script `upgrade_brings_back_the_mail_of_a_names_last_holder`.
