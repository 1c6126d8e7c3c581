# The known rows of copies, and of friends that cannot write

| Row | State | Why, and what shows it |
|---|---|---|
| KA22 | Open | [Its cure holds in the model](../waits-that-stay.md#an-entry-that-no-other-disk-knows-of), and is not built. The entry was stale in part: a pouch waits for a trial write, so friends must fail just as it is taken. |
| KA23 | Open | [No middle release or bridge helps](../waits-that-stay.md#still-open), and the routers' program has no room for two more meshes. `TestMailFlowsBesideEarlierReleases` is expected to fail. |
| KA25, F80's script | Open | See below. The mast of `new_data_disk_keeps_the_service_from_starting` starts and relays. The script fails only for KA25, and is now listed there. |
| KA26 | Open in part | [A trial for short letters failed](ka26-a-refusal-that-no-friend-can-store.md). |
| KA56 | Open | See below. |
| KL3's price | A limit | [Two histories](delivered-behind-a-read-only-friend.md). Two other readers (models) found no design that tells them apart: the friend's memory goes with its restart, and the destination is off. `read_letter_fails_behind_a_read_only_friend` demands the other side, and is unchanged. |
| KJ3 | No breach | The destination has lost history after the letter left, so `unknown` is true and allowed. Taking it again shows it to no cursor twice. A tester's run with one friend ended `delivered`. The variant with an entry past a hole has still not been played. |
| KJ9 | No breach | It takes lost history, a friend's old disk that brings some back, and another friend that is off. Such records must be kept, and a failure is due only once its sender has caught up. The status names the friend, and the wait ends with its return: `TestAFriendsOldDiskWithLostMailIsFetchedOnceTheOthersAreOn`. |

## KA25: unread mail with no copy is not called delivered

**Tried:** the destination says `taken` at once. One lost disk then silently takes unread mail that is sent again today. `TestWhatFitsNowhereIsSentAgainAfterAWipe` got 0 of 20 letters. It was taken out.

**Reasoned:** the sender shows `delivered`, but keeps the body and sends it again after a loss. It cannot always do that.
`TestLimitLostHistoryALetterWithNoCopyIsNotTakenAgainBehindOneThatHadOne` plays two pasts that look the same, in which such a letter was read or not. Today both end as `unknown`.
With an early `delivered`, the unread one would be a silent loss. So this may be a limit, but nobody has tried to refute that.

## KA56: 503 for a state after a restart

The disk has an outcome, and no friend answers. The last boot may have shown it, so `unconfirmed` could be a step back. Or it has no copy, so showing it could be undone by a lost disk.
There are two cures.

- Showing it after 2 s trades a true 503 for a state that can revert.
- Syncing a note before any outcome is shown would tell the two apart. But a disk that cannot write would then show none, and it does nothing after a catch-up or an upgrade.

The second was built as a trial, in some 30 lines: a record became Confirmed only once a state record that said so was synced. The 503 went, but the state was then `pending` past its deadline.
Five other tests failed, and were not traced. In one, letters were not delivered within 30 s, and in another an alert stayed closed. Every 202 would also wait for one more sync. It was not kept.
