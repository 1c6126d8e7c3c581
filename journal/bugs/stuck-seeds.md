# Two seeds whose letter never ended

The fault search at ce2a25e reported "never" for two seeds. All times are the simulator's.

## 40092898: a trim with no copy, then a catch-up, then a wipe

It shrinks to six letters of 37 to 59 KB from n4 to a node that is off. n4 has one friend, with a share of 256 KiB and as much spare room.

1. The letters fill the share, and each is accepted with two copies. The sixth is cancelled, and n4 trims six times in a row.
2. The friend is never told to drop what those trims replace. So the fifth trim, which carries row 4, fits nowhere and is only marked. The friend keeps row 4's first batch for that reason.
3. n4's store is copied back, and it catches up. The new term keeps the trim from n4's own disk, and leaves out the batches that the trims replaced.
4. n4 is wiped. It fetches row 4's first batch, but the term has made that void. The letter is lost, though a disk held it.

The node is at fault twice.

**Fixed: step 2.** A friend drops nothing while a trim of bodies that it holds has no copy. The next trim began in the same call that freed the last one, so in a
row of trims there always was such a trim. Friends are now told before the next trim begins. The rule for what they may drop is the same. The seed passes.
Of 1,000 new seeds from 47100000, two have slow copies (47100195 and 47100408), as they do without the change, and none has anything worse.

**Not fixed: step 3.** A trim can still fit nowhere, and a catch-up then voids the earlier copies of its bodies. Simply keeping the replaced batches is not sound, since other friends may have
dropped the records that ended theirs. The term would have to list them apart, for use only in doubt. It was left as a known fault.

## 40043712: the judge counts a batch that was dropped

Shrinking did not end within a minute, so this is from the whole run. n3 has two friends: n1, and n2, which is full. Its client first looks at 284 s.

1. At 16.1 s row 186 is accepted and delivered. Both friends get the outcome, and n2 gets the letter at 28.1 s.
2. At 44.6 s a trim carries the outcome forward with a body of 37 KB, and only n1 has room for that. n2 is told to drop the letter and the outcome.
3. n1 is killed. At 47.9 s n3 is wiped, and it gives n1 up. The outcome's last copy is gone, and n3 says that history may be lost.

The node keeps its promise, as no disk is left that holds the outcome. The judge excuses that only if the letter is on no disk either. Its ledger (`holdings` in
internal/lab/sim/copies.go) reads every record on a friend's disk, and the letter's bytes still lay on n2's, below the floor. A keeper neither lists nor serves those.

The judge is unchanged, so the seed still fails. The ledger should skip what lies below a shelf's floor. That widens an excuse, and needs a second person's check.
