# Mail was unknown, or stopped, though no history was lost (F145, KS3)

**Found by** a tester, on real processes, and the search (`roles` 521085). Each took two lost disks with a half-open time between.

**Cause.** A node answered only for the half-open era that it had just left. Two terms with no order counted as a doubt, which began a new era, and the letters of both stopped.

**Fix.** A node answers for any half-open era that follows its own, since a doubt would have begun a later one. Terms with no order only bar claims. The higher one's letters go, unless the destination has taken one of the other's.
The prototype compared the eras by number, which a wrong clock can fool, so this needs a known order. It also went through all unsettled letters at each name's first receipt, and now takes that name's only.

**Tests.** `letter_is_unknown_though_a_half_open_node_lost_no_history.py`, `letter_is_unknown_after_two_half_open_starts_with_other_friends.py` and `TestOfTwoTermsWithNoOrderOneSendsItsMail`. The model's judge no longer excuses `unknown` by a second loss, and its run is `vouches-for-kept`.
