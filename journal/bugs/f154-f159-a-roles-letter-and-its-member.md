# A role's letter went to a dismissed, hung or full member (F154, F159)

**Found by** testers, with seven scripts: `role_letter_goes_to_a_removed_member`, `ended_roles_letter_stops_mail_to_its_former_member`, `letter_to_a_role_keeps_mail_for_its_member_from_couriers`, `hung_first_member_swallows_a_roles_mail`, `full_first_member_makes_a_role_refuse_mail`, `role_letter_leaves_for_a_member_that_is_full` and `moved_sender_never_fails_over_keyed_mail`.

**Cause.** A letter stood in some member's queue from its offer on, and moved only once another member had answered. Until then it left as any mail does, and held up what was behind it.
A member said that it had space if 760 bytes would fit, also while its disk hung. The last script has a cause of its own: every catch-up counted as one that may have lost a key.

**Fix.** [A letter belongs to the role until it leaves](../roles.md#whose-a-letter-is). Keys need a poll only after a catch-up that was blind, or a fork.

**Tests.** `roles_members_test.go` and `TestALostDiskThatLostNothingMakesNoKeyWaitForEveryMember` in internal/node, `onlyPresent`, `backInPlace` and `pollIfPassed` in rolemodel, and `role_dismissed` in the search.

**Cost.** A letter for which no member is ready is written once more. The times to a first, second and third member are as before (simulated: 62 to 82 ms, and 1.07 s).
While all members lack room, letters wait at the sender, where 0.7 let one try its luck. An urgent one goes to a member that says that it has room for that, which one on 0.7 cannot say.

**Left.** The last script holds since [a moved folder does not count as restored](a-moved-folder-was-taken-for-a-restore.md). After a real restore the catch-up is blind, and keys wait.
Two ways out were reasoned, and both give a wrong answer for a wait. To treat that node as an image would send a repeated key to a second member. To trust a member once its last is known to the log misses a lost letter that it has refused, which would then be delivered after it was called expired.
A sound fix needs each member to say once that it has no verdict which the sender lacks, and the sender to store that before it writes to that member again.
