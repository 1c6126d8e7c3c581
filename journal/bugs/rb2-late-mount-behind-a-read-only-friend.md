# RB2: behind a read-only friend, a node did not wait for its late disk

- **Found by** the tester `t3-record2`: `late_mount_behind_a_read_only_friend.py`. Five letters were accepted with one copy, and a letter came in. The node then booted without its disk, and opened "with nothing lost".
  The five were `unknown` and later `delivered`, or `expired` a day early. (D7, B2, K1)
- **Cause.** The sender's receipt made every earlier record safe. The sign beside the mount went by that, and no longer said that the disk has mail of which no friend knows.
- **Fix.** The sign stays until a friend has the mark.
- **The same mistake elsewhere.** A catch-up behind such a friend makes all that it keeps safe too, with a term that is only in memory. And mail that only came in set no sign, as no client's call was confirmed.
  Both now count (`Log.SafeAlone`). The second is noted by the daemon's poll, so a stop in the moment before that misses it.
- **Test.** `TestWhatOnlyAReceiptMakesSafeIsUncopiedUntilAFriendCanWrite` failed before.
- **Cost.** A node whose data disk dies while its friends cannot write waits until that disk is given up.
