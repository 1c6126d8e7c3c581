# A stranger's store passes a friend that has no copy (SB7, and the rest of F5)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_strangers_store_passes_a_friend_with_no_copy.py`. A node was given another's `data/` of e73af8b at its upgrade, while its only friend in reach was new or had lost its disk. It listed the other's mail. So it did with no friend in reach.

**Cause.** Such a store does not say whose it is, and was converted unless a friend contradicted it.

**What is in the stores.** Every use of a key in e73af8b and 245135b was read. Neither stores anything that its own key could check, but for a note to itself and the page's cursor.
Tags need the idempotency key, which is not stored. The tickets in a log of 245135b are the other end's, and held copies are sealed by their owners.

**Fix.** The burden of proof turns as soon as anything speaks against the store. It is then converted only once a friend's copy shares a boot with it, or the owner vouches for it.

- Names. A source whose stream is one of the store's own boots is its owner. Other mail to or from this node's name cannot be this node's.
- Shelves. Format 1 dropped the shelf of a former friend at once, so one for a stranger is suspect.
- Times. `mv` and `cp -a` leave a file's change time after its last write, and `cp` leaves its birth just before that. Files that came within 2 s of the key came with it. A disk of its own shows nothing, so it is always suspect.
- For 245135b, `data.mark` already shows a swap. A store with no mark beside it, or one that was moved in, now catches up too, which needs the proof.

**Turned down.** Asking every store for a proof would end the bug, but the first upgraded node of every town could not read its own mail until a friend followed.

**Written over in place.** Such a file keeps its birth time, and each boot's number counts the time of day in steps of 16 s. So a store that has mail from before its file was born needs the proof too.
The time of the last write would tell the other half, but format 1 notes the time only while mail is pending, so a sound file is often written long after any time that it holds.

**What is left cannot be told.** In one history a node's file was made on Monday, and the node took mail from Tuesday to Friday. In the other a neighbour with the same friends did that, and its store was written over the file on Friday.
No friend is in reach. The folder's bytes and times are the same in both, but for random numbers that only friends know. So it is with a folder that is copied whole, which gives all its files new times.
Waiting is right in the second history, and breaks in the first what the upgrade has promised since 245135b: that a node with no upgraded friend serves its mail after 10 s. The first is every town's first upgrade, so the node opens.
`TestAFirstStoreThatWasWrittenOverTheNodesOwnIsNotShown` is expected to fail.

**Tests.** `TestAFirstStoreThatWasPutInPlaceNeedsAFriendsProof`, on real processes of both programs; `TestAnotherNodesStoreIsNotShownWhileNoFriendIsInReach`, `TestAnotherNodesStoreIsNotShownBesideAFriendWithNoCopy`,
`TestAStoreWithACopyForNoFriendWaitsForAFriendsProof`, `TestAnEarlyStoreWithNoMarkBesideItIsNotTrusted`.

**Cost.** A node of e73af8b whose own store is on a disk of its own, was moved, or has a shelf of a friend that was removed since, serves no mail until one friend with a copy is upgraded. So it is if that file was made anew under format 1, as after a lost disk or an earlier move, or if its clock stood before the day on which its key was made. If no friend has a copy, it needs `data-is-mine`.
