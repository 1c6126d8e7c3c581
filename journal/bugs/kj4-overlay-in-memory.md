# F66, KJ4: an overlay over memory loses accepted mail at a reboot

**Found by** a tester: `kj4_overlay_in_memory_loses_accepted_mail`. A letter got 202, and 404 after an orderly reboot.

**Cause.** Only tmpfs and ramfs counted as memory, and an overlay hides the type of its upper layer.

**Fix.** Each start looks the upper layer up in the table of mounts. If that is in memory, the node relays and takes no mail.

**Left.** An upper layer that is out of sight counts as a disk, so that containers work.

**Test.** `TestAnOverlayOverMemoryIsNoPlaceForMail`. **Cost.** Such a board needs a disk at `data/`. One more library, `moby/sys/mountinfo`.
