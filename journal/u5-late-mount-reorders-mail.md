# U5: a late mount puts unread mail out of order

**How it showed.** A large letter has no copy, as the friend is full, and a short one of the same sender has. The node boots once before its disk is mounted, and then with it.
Nothing is read or sent meanwhile. The inbox then lists the short one first. (B5, C1)

**Cause.** Entries of a hole are listed again behind all later ones, whether or not any cursor has passed them (feed/feed.go, `PassedOver`). y3-what-turns-up-late.md names that cost.
Before Y3's fix the large letter was lost.

**Test.** `TestALateMountKeepsTheOrderOfMailThatNobodyHasRead`. The bug is open.
