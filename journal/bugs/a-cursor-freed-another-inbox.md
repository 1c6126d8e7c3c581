# A cursor of one inbox freed another's mail

**Found** by a new tester at 9ca07a8, twice. In `cursor_of_one_inbox_frees_anothers_mail`, a person's cursor that was acknowledged without `person=` freed five unread letters of the node.
In `follower_takes_the_next_holders_mail`, `inbox --person ana --follow` went on with the next Ana's mail, and freed it.

**Cause.** All inboxes are one list, and a cursor passes the others' entries. Nothing said whose it was.

**Fix.** A cursor ends in a mark of its inbox, and any other answers `bad_cursor`. That also stops the follower, with no new parameter. The mark is outside the MAC, since it guards against mistakes: the token decides who may read.

**Cost.** Up to 9 characters. Cursors of 9ca07a8 have no mark, and stay valid everywhere. **Test.** `TestACursorOfOneInboxIsRefusedByEveryOther`.
