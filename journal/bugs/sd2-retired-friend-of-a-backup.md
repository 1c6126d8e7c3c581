# A restored node waited for a retired friend that was removed again (SD2)

**Found by** a tester of the day's fixes, on real processes, with `sd2_removed_friend_of_a_backup_is_awaited_for_good.py`. [OC10's fix](oc10-removed-friend-not-heard.md) caused it.
Only a give-up opened the node, and began a new era, though a friend had everything.

**Cause.** The first start wrote the backup's friends to `data.holders`, with the retirement that it had just heard. That reads as a friend again since then. A wrong card that was added during a catch-up stayed likewise.

**Fix.** The file stands still while the node is behind. No friend is given new mail then, so a name that only such a boot had holds nothing that the file must speak for.

**Test.** `TestARestoredNodeDoesWithoutARetiredFriendThatIsRemovedAgain`.

**Cost.** A friend that only a backup names, and that is removed before the catch-up ends, is forgotten at a restart, as before OC10's fix. It is then asked only if another's list names it, or if it calls.
