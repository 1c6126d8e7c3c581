# RB3: a clock's jump failed mail after a boot that heard no friend

- **Found by** the tester `t3-record2`: `clock_jump_after_a_boot_with_no_friend.py`. A letter with a deadline of an hour failed within 40 s, though the friend had stayed on and was in reach. (T7)
- **Cause.** Only the last boot's note of the friends' clocks was used, and a boot that hears nobody writes none.
- **Fix.** The latest note that some friend can time counts. If the excess is more than this restart's time off, it came earlier. Letters may have been accepted by that clock since, so nothing is taken off.
- **Tests.** `TestAFriendShowsAJumpAfterABootThatHeardNobody` failed before. `TestAJumpBeforeABootThatHeardNobodyHidesNoLaterTimeOff` guards the other side.
- **Cost.** A small jump before the boot alone can be taken off a later, longer time off. A letter of that boot then outlives its deadline by as much as the jump.
