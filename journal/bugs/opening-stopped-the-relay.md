# A node with much mail stopped relaying as it opened (KA30, KA49)

**Found by** measuring a start with 150,000 unread messages.

**Cause.** The log was replayed in steps, but one call then sorted and indexed all verdicts.

**Fix.** The inbox takes them from a heap, 4,096 in a call. The last call's processor time fell from 144 to 40 ms (a profile of five openings each, with no network). What is left are a few plain passes.

**Test.** `TestNoCallIndexesAWholeLargeLog`. **Cost.** 8 bytes for each verdict while it opens.

**Still open.** 150,000 waiting letters take the outbox 250 ms. The same cure does not fit there. Restoring a letter needs the clock as friends have corrected it, and starts its queue, so it cannot come before the opening.
Only the sort could, which is about a third. `TestNoCallIndexesAWholeLargeOutbox` is expected to fail.

**KA49 is no breach.** A node that needs over 5 s to read its store relays, and answers calls about mail with 503 until it has. That is true, is what a hung disk must get, and accepts nothing.
A restart may cost time. [Two other choices were tried](../mass-restart.md#the-slowest-machine), and gained nothing.
