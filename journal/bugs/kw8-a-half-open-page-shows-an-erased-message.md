# A half-open node's page shows an erased message (KW8, open)

**Found by** reasoning, and now shown by a test. The friend that has the entry answers, and those with its read mark and its erasure are off.

**Cause.** What the node has in hand is the same whether the message was erased or never opened.

**Fix.** None. Three ways were weighed. Writing the page's place with the erasure puts it at the same absent friends. Waiting for every friend before an erasure is confirmed stops erasing while one is off. Hiding all older mail until the node is whole is true in both pasts, but keeps an unread call for help from the page for as long as a friend is gone. The erased text shows only to the page's own reader, and goes once the node is whole. Erasing stays refused meanwhile, since it would take older waiting messages unseen.

**Test.** `TestAHalfOpenNodeShowsNothingThatWasErased` is expected to fail.
