# A 0.7 sender's repeat comes twice to a half-open node (partly open)

- **Found by** a tester of the fix of F139, with the sender on 0.7.
- **Cause:** the fix is at the sender, and a claim of 0.7 does not say whether its sender has forgotten keys.
- **Considered, not built:** refusing such claims would stop all mail from 0.7 to a half-open node. Holding only its keyed letters would stop the page's and the commands'. Dropping the second entry once the node is whole comes too late for a reader that has had it.
- **Fix:** the node notes the ids in the old records that it has in hand, and gives a repeat of one no verdict until it is whole. An entry past the claimed position does not count, as its sender may have abandoned it. It does not answer `taken`, since only an absent friend may know that the first try was dropped.
- **Cost:** that sender's later mail waits behind the repeat, as one on 0.8 makes it. A half-open node keeps a row of the ids' table for each old key. The rule is not in the model.
- **Tests:** `upgrade_half_open_node_takes_an_old_senders_repeated_key_again`, and `repeats_test.go` in the inbox.
- **Left:** a first try whose record is only at absent friends, or not yet fetched. `TestAHalfOpenNodeTakesNoRepeatOfAKeyThatOnlyAbsentFriendsHave` is expected to fail.
