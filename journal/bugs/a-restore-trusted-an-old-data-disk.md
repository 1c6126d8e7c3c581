# A restore trusted an old data disk

**Found by** a tester, on real processes, in three forms. Version 0.7 has them too.

**How it showed.** A node has a disk of its own at `data/`. A spare takes over, and is ruined in its turn. The owner restores the backup on the first machine. That node then called a letter `expired` which the spare had read, or sent one that the spare had cancelled. And a router whose older folder was put back beside its sound stick dropped its newer friends and forwards with no warning.

**Cause.** [An earlier fix](f104-firmware-upgrade-begins-an-era.md) takes such a store for whole if it is the very files that the folder last saw. That shows neither that the node has not run elsewhere, nor that the settings are the latest.

**Fix.**

- Only the sign of OpenWrt's service, `echo folder > restored`, leaves the store out of the doubt. `restore` and a plain `echo > restored` never do.
- Any disk that seemed whole begins its catch-up afresh as a restore, once a friend shows that the node has run without it. That holds for a moved `data/` too.
- So does a correspondent's ticket of a later term. A second tester showed that a half-open node raised its term above that, after which no friend's answer looked later, and a read letter was `expired` again.
- A friend's answer is compared with the last mark from before the node went half open. That tester's friend came 15 s late, and its marks then counted as of an earlier term.
- A restored folder gets its later friends back from the log, whatever the store is.

**Cost.** After `restore` beside a sound data disk, mail that was under way can be `unknown`, as after any other restore.

**Tests.** `TestAStoreOnItsOwnDiskOutlivesItsFolder`, and the scripts `restore_on_an_old_data_disk_calls_a_read_letter_expired` (with `:service`), `restore_on_an_old_data_disk_undoes_a_cancel`, `old_disk_that_went_half_open_calls_a_read_letter_expired`, `late_friend_does_not_expose_an_old_copy` and `older_folder_beside_a_sound_stick_drops_a_friend`.
