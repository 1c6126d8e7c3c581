# OB9: a term that many nodes have passed for proof of a store's owner

**Found by** the tester `t3-operator2`, on real processes, in [the check of the owner](f5-another-nodes-data.md). A clinic listed another node's unread mail beside its own.

**Cause.** The check took any term but the first to be random. The one that a conversion in doubt begins with is a constant too.

**Fix.** It proves nothing. **Test.** `TestOnlyARandomTermShowsWhoseAStoreIs`. **Cost.** None.
