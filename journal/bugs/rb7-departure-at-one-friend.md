# RB7: a letter that left from a read-only disk counted as never sent

- **Found by** the tester `t3-record2`: `departure_unheard_gives_false_expired.py`. Two letters left on a departure at one friend, and were read. The destination got new keys, and the sender restarted with only its other friend on.
  One letter was `expired`, and the other arrived again. (D3, B2)
- **Cause.** One friend's departure let a letter leave, and any friend's answer let a later boot go on.
- **Fix.** A letter leaves only once every friend has synced its departure.
- **Tests.** `TestMailThatLeftANodeThatCouldWriteNothingIsKnownToEachFriend` failed before. `TestANodeThatCanWriteNothingSendsItsWaitingMailOnceAFriendIsBack` guards the other side.
  The script now stops in its set-up, as the letters do not leave. `departure_unheard_left_free.py` leaves that step free.
- **Cost.** A node that can write nothing sends nothing while a friend is off: `TestANodeThatCanWriteNothingSendsItsWaitingMailWithAFriendOff` is expected to fail. Its letters count as having left all the same.

**Two histories.** A node starts with one of two friends in reach. In one it has been off. In the other it ran on a read-only disk, and only the other friend knows. Its disk and the first friend's are the same in both.
So either the node on the read-only disk waits for all friends, or each later boot does, before it trusts a new era. The second would hold up a sound node's mail for a replaced name, after any power cut
that a friend has not survived. The first concerns only a node that is already broken, and says so.

**A friend that cannot write** holds the mail up as one that is off does (LB7 of `t3-fix-mail`: `unwritable_node_sends_nothing_with_all_friends_on.py`). It would forget a departure at its restart, and could then be the one friend
that a later boot hears, which gives the same two histories. The README had said that friends need only be on.
