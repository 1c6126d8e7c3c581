# F71: the status claims copies that do not exist

**Found by** testers: `restored_node_says_covered_with_no_copy` and `status_names_a_keeper_for_mail_with_no_copy`.

**Cause.** `covered` was always true with no friend. `keepers` went back to the newest batch that any friend held.

**Fix.** Both exceptions are gone. `keepers` are those of the newest batch that is safe or confirmed.

**Left.** After a restart alone the node does not know its keepers, and warns of `one_copy` though a friend may have one.

**Test.** `TestTheStatusClaimsNoCopyOfWhatWasDoneAlone`.
