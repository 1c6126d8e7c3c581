# A renewed guest had the mail and the forward of her name's last holder (F136)

**Found by** a tester: `renewed_guest_reads_the_mail_of_the_last_holder_of_her_name` and `renewal_at_a_half_open_node_forwards_a_guests_mail_to_the_last_holder`. By the code, a forward with no `person_id` also served a new guest after a give-up.

**Cause.** The renewal wrote a stale row again, which then beat the true one.

**Fix.** [A renewal only lends a tray](../renewals.md). A person who is added after lost history counts as a successor if a forward already names her.

A second tester broke the first form of this with `renewed_guests_repeat_is_sent_twice` and `power_cut_ruins_a_guests_new_token`, which now hold.

**Tests.** Both scripts, also with an image and a restored folder, `renewal_test.go` in internal/node, and `TestOnlyTheVeryFileOfATokenProvesItsHolder`. The search's judge of names now lets a renewal say only that a name has a holder: once the node is whole, that must be the last one who was added, and never a removed one.

**Cost.** With no proof, her earlier mail and the letters from before the node's restart wait until it is whole. A question for room to a half-open node has about 5 bytes more.
