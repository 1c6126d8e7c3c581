# A node that had had no mail converted a stranger's store (OB5)

**Found by** the tester `t3-operator`, with `upgrade_new_node_takes_a_strangers_store.py`. With its friend in reach, it listed the stranger's mail, sent its letter, and deleted its store.

**Cause.** A store of format 1 was doubted only if the log or a friend had other mail. This node had none.

**Fix.** A store that shares no trace with anything is also refused once a catch-up has asked all friends, or if a friend has had a whole copy of the log.

**A wrong turn.** At first the friends' present sessions were asked, but a catch-up ends by renewing those. The log now remembers the answer.
That alone failed after a restart, as the friends no longer called their copies whole.

**Test.** `TestANodeThatHasHadNoMailTakesNoStrangersStore`. **Cost.** A node's own store that turns up late, or is damaged or moved, and of which no friend had a copy left, needs `data-is-mine`.
