# A withdrawal was taken in part, or did not spread (F156)

- **Found by** a tester. `announce` exited 0, and up to all 24 homes of a stolen key stayed in.
- **Cause:** each part held by itself, so a node dropped the link by which the rest was coming, and a missing part let its range in. `announce` checked neither the ranges nor that a friend was left.
- **Fix:** any part can keep a home, but only a whole withdrawal shuts one out. `announce` stores nothing of a cut one, and fails at a node that is shut out or has no connected friend.
- **Test:** `TestNoPartOfAWithdrawalShutsAHomeOut`, `announce_takes_part_of_a_withdrawal_for_all_of_it`, `withdrawal_does_not_leave_the_node_where_it_is_announced`.
- **Cost:** a part that 0.7 had stored alone no longer shuts anybody out, and no status says so. A withdrawal that is announced among a few listed homes behind a left-out one still stays there, and exits 0.
