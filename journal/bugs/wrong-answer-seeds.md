# Two seeds in which a delivered message is forgotten

The fault search at ce2a25e reports a wrong answer for seeds 40005538 and 40025830: a message changes from `delivered` to no such id.
All of this is from the simulator. Neither the node nor the judge was changed, so **both seeds still fail**.

Both have one cause. A trim writes the outcome again, and every disk with that trim is then wiped or damaged. The node catches up, and logs that
history may be lost. The judge excuses that only if no disk has the record, and its ledger (`holdings` in `internal/lab/sim/copies.go`) still finds
the batch that the trim had replaced. The node does not use such a batch. The marks below are from the full runs.

## Seed 40025830

It shrinks to 61 rows and 12 faults. n0, whose only friend is n1, writes mostly to itself. n1 is wiped at 8.5 s, and n0 refills it and trims.
At 104.7 s n0 is wiped, and n1 loses a tenth of its records.

The outcome was in batch 687, and a trim carried it into batch 864. n1 was told to drop all below 807, and stored that floor. It frees its log only from
the front, so the bytes of 687 were still there. The damage took 864. n1 rightly offered nothing below 807, but the ledger counted 687 as a copy.

The judge errs here: a dropped batch is not held, and the only friend lost its disk together with the node.

## Seed 40005538

It shrinks to 3 rows and 9 faults. n5 has the friends n3 and n4.

| Time | Event |
|---|---|
| 4.9 s | A letter is `delivered`. Both friends hold the outcome. |
| 105 s | The link to n3 is cut. Two large letters to itself make n5 trim, and only n4 gets the trim. |
| 110.8 s | n5 is damaged. It catches up with nothing lost, and its new term keeps the trim and not what that replaced. |
| 120.2 s | n4 is damaged, and loses the trim. |
| 120.6 s | n5 is wiped. It later catches up in doubt, without the outcome. |

n3 never heard of the floor, and still held places 1 to 21, with the outcome. The last catch-up fetched them, and left them out, since the term had kept only 31 to 59.
That is the rule of docs/mail.md: all batches that a term does not list are void for good.

The node follows its design, and the judge already allows for a trim that one friend took (`mayHaveTrimmedToOne`). But promise 8 says that what was confirmed
lasts as long as one disk that holds it, and n3 did hold it. So this seed shows that the promise says more than the node does.

## The check, and what is left

In a trial build, the ledger ignored just those batches: below 807 in the one seed, and below 31 in the other. Both seeds then passed.
The traces lead to the rules for floors and terms, and to none of the latest changes to the mail. Earlier commits were not run.

- The ledger should skip a friend's batch that is below that friend's floor, or that the owner's newest term has made void. That loosens the judge, so it needs a second reader.
- Promise 8 should say that a copy which a trim has replaced does not count.
- A catch-up in doubt could instead take void batches back. That was not tried: a term does not say whether a batch was replaced or was on a rejected branch, and the model would have to check it.
