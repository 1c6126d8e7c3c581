# A half-open node's page shows an erased message (KW8, open)

**Found by** reasoning, and now shown by a test. The friend that has the entry answers, and those with its read mark and its erasure are off.

**Cause.** What the node has in hand is the same whether the message was erased or never opened.

**One part is fixed.** The book read its marks only when its place moved. Behind an unread message that does not, so an erasure which a second friend brought was ignored for as long as a third was off. The book is now made again whenever a mark or an erasure comes back (`TestAHalfOpenNodeHidesAMessageOnceAnyFriendBringsItsErasure`). In the search's `apps` 3500000126 and 3500001265 the only friend in reach is stale. In 3500000160 the message shows for 4 s, it seems while the fetch goes on. To hide older mail during a fetch would hide a call for help for an hour on a thin link.

**A second part is fixed.** In `flood` 3000000290 the message showed as read. The only friend in reach had lost power between the read mark and the erasure. Only read mail can be erased, and nobody waits for it, so a half-open page now hides all that was read before the loss (`TestAHalfOpenNodeHidesAReadMessageWhoseErasureItLacks`). It already hid what was read before the first unopened message. `TestThePageAloneLetsAHalfOpenNodeTakeMail` had pinned that such a message shows, and now pins that it does so only once the node is whole.

**Tried:** a page that has no place while half open. It hid an unopened message, and two more tests got no new mail, since that cursor is also what lets senders in.

**The rest.** No fix. Three ways were weighed. Writing the page's place with the erasure puts it at the same absent friends. Waiting for every friend before an erasure is confirmed stops erasing while one is off. Hiding all older mail until the node is whole is true in both pasts, but keeps an unread call for help from the page for as long as a friend is gone. The erased text shows only to the page's own reader, and goes once the node is whole. Erasing stays refused meanwhile, since it would take older waiting messages unseen.

**Test.** `TestAHalfOpenNodeShowsNothingThatWasErased` is expected to fail.
