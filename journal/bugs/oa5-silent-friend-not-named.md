# OA5: no warning named a linked friend that stored nothing

**Found by** the tester `t2-operator`, on real processes. The only friend was linked and had lost its store, and nothing warned.

**Cause.** Only friends that had answered were named.

**Fix.** With no friend answering, the linked ones are named.

**Test.** `TestLinkedFriendsThatAnswerNothingAreNamed`.
