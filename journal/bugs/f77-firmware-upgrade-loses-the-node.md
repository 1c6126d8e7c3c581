# F77, KA14: a firmware upgrade loses the key or the folder

**Found by** a tester: `firmware_upgrade_packs_the_stick_and_loses_the_key` and `second_firmware_upgrade_erases_the_node`.

**Cause.** The keep list named the whole folder, so a stick at `data/` was unpacked onto the flash ahead of the key. The list did not keep itself. And `sysupgrade -o` keeps the hard link by which the service tells a copy (KA14).

**Fix.** The list leaves `data/` out and keeps itself. A hook in `/lib/upgrade` adds what is on the flash, with `find -xdev`, and strikes that link's other end.
The hook follows sysupgrade's source at OpenWrt's commit 02190068, which has no `-o` yet. No router was tried.

**Not chosen.** `-xdev` in the list itself: any list after it would break sysupgrade's `find`, and lose all settings.

**Test.** `packaging/check-openwrt`. **Cost.** OpenWrt's backups lack the mail on a stick.
