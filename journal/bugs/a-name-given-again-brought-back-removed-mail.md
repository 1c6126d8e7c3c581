# A name that was given again brought back a removed person's mail

- **Found by** a tester (a model) who read how removals of 0c78beb7 are imported, and then played it on real processes.
- **How it showed.** A friend that had been given up brought 43 of her 60 letters. They were listed under a stand-in name, and stayed on the disk. If nobody got her name, or she was removed after the upgrade, none came back.
- **Cause.** 0c78beb7 left no tombstone. The place of its removal was that of the name's row, and the next holder replaced that row.
- **Fix.** The change that gives the name again also writes a tombstone, as of that place. One as of now would also take mail that came for her while the log lacked the removal.
- **Still open** if 0c78beb7 itself gave the name again. Her tray is then known to be removed, but not when. To erase all that turns up for it would lose such later mail, which that release showed to the owner. The removal's own record is often still in the log, but the importer reads only the latest of a name.
- **Tests.** `TestGivingANameAgainKeepsWhatAnEarlierReleasesRemovalCovers`, and the script `upgrade_brings_back_the_mail_of_a_names_last_holder`. Its case `before` is expected to fail.
