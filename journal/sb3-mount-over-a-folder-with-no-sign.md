# A disk that was mounted over a folder with no sign hid its mail (SB3)

**Found by** the tester `t3-fix-store`, on real processes, with `disk_mounted_over_a_folder_with_no_sign_hides_mail.py`. A node ran on its mount point, at its first start or after a dead disk was given up. A mount then hid five letters from a blackout.

**Cause.** `data.unmounted` was written only in place of a `data.mounted`.

**Fix.** It is also written if `/etc/fstab` lists a disk that is not there. A disk that is mounted by other means is still not foreseen. A sign in every folder would cover that, but was not tried, as it would make every node write it in a blackout.

**Test.** `TestMailThatAListedDiskWouldHideIsNoted`. **Cost.** As for [OB1](ob1-mount-hides-mail.md).
