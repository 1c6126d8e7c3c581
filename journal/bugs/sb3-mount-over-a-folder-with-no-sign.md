# A disk that was mounted over a folder with no sign hid its mail (SB3)

**Found by** the tester `t3-fix-store`, on real processes, with `disk_mounted_over_a_folder_with_no_sign_hides_mail.py`. A node ran on its mount point, at its first start or after a dead disk was given up. A mount then hid five letters from a blackout.

**Cause.** `data.unmounted` was written only in place of a `data.mounted`.

**Fix.** It is also written if `/etc/fstab` lists a disk that is not there. For a disk that is mounted by other means, every folder now has the sign while it has mail that no friend knows of, and only then.
As the sign now mostly lies on the store's own disk, neither an answer nor the watch for a hung write waits on it for long.

**Test.** `TestMailThatAListedDiskWouldHideIsNoted`, `TestADiskThatNobodyExpectedHidesNoMail`. **Cost.** As for [OB1](ob1-mount-hides-mail.md), and two syncs before the first answer of a blackout.
