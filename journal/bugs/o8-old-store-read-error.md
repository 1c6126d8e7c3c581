# A passing read error cost the old store

**Found by** the tester `t-operator`, with `upgrade_deletes_a_store_that_it_could_not_read.py`. Reads of `store-1.db` failed for 4 s. The node converted its friend's
older copy, and removed the sound file with five accepted letters in it.

**Cause.** The reader took a read error for damage.

**Fix.** The first start tries again for 30 s, and relays meanwhile. A bad sector never passes, so it then goes on as with damage. But the file stays, and every
later start merges what it can read then.

**Test.** `TestAnOldStoreThatCannotBeReadForAWhileIsWaitedFor`. The script holds.

**Cost.** A node with a bad sector in its old store opens 30 s later, and keeps the file until someone moves it away.
