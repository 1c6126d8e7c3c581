# The upgrade ignored friends' copies, and had them dropped (F32)

**Found by** the tester `operator`, with six scripts: `upgrade_after_lost_disk_ignores_friends_copies`, `upgrade_spare_machine_voids_newer_mail`,
`upgrade_with_old_copy_ignores_friends_copies`, `upgrade_opens_without_its_old_store`, `upgrade_restore_never_asks_later_friends` and
`upgrade_drops_whole_copy_for_a_part`. The tester `t-operator` found a seventh, `upgrade_takes_an_old_node_for_a_new_one`. They lost up to 80 of 150 delivered messages.

**Cause.** Whether to read friends' parcels was guessed from the node's own store, and a refill dropped them whatever had become of them.
A store in doubt also began in a term above the first, so friends with the node's real log did not contradict it.

**Fix.** One rule for reading, and one for dropping.

- Format 1 knew how far each copy had come, and its ledger how far the disk had. The parcels' marks now carry the first, and the conversion records the
  second. A friend whose copy no conversion covers closes the log for a catch-up, at any time. That also finds an old store that shows no sign.
- A friend with parcels is refilled only once it, or two others, hold every batch. The old store goes only once no mark stands in for one.
- The log's state says that a conversion is owed. A store that opened on an empty disk and never had a keeper catches up first. Every conversion begins in term 0.

**Considered.** Fetching all parcels before every refill. That doubles the upgrade's traffic, and closes each node until all its friends are upgraded.
Keeping the old store until all is copied, with no exception: two friends with full disks would then wait for each other for good.

**Tests.** `TestFriendsCopiesAreConvertedIfTheStoreMayLackWhatTheyHave`, `TestAStoreFromAnEmptyDiskLeavesLaterMailAlone`,
`TestTheCopyOfAFriendThatWasNotAskedIsConvertedWhenItComes` and `TestAFriendKeepsItsOldCopyWhileTheNewOneDoesNotFit` (simulator; all failed before). The seven scripts hold.

**Cost.** A friend with too small a share keeps its old copy beside that share until the mail is read. The ledger has only 16 boots and its keepers' last one,
so a friend that has been away for longer causes a needless catch-up. Parcels that 245135b or 843aa44 made do not say how far they had come, and a sound store is trusted against them.
