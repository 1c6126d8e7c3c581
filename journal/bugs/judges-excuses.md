# The lab's judge excused listed bugs (KB45, KB47)

**Found by** the independent check, and a second reading of the tests that the round changed.

| Excuse | Now |
|---|---|
| `unknown` for any letter offered before its destination's loss | Only if some way to it may have been up between the offer and the loss. The judge does not see whether the body left. |
| Anything after a second loss of all copies | Only after a step of a clock there. That showed [a loss](a-lost-term-drops-its-batches.md). |
| `unknown` because friends had no room | Named as a known issue, with a pinned seed. |
| `slow copies` passed in every test | It fails. Six seeds of the tests have it, and are expected failures. |
| An old image, and faults outside the assumptions, were only counted | The search names their seeds. They still do not fail it. |

The model's run with deadlines and a fork had dropped out of `go test` when it was renamed, and is back. It still leaves out the promises of order and loss.

**Tests.** `TestUnknown`, `TestASecondLossOfAllCopiesExcusesAFalseAnswerOnlyAfterAWrongClock`, `internal/lab/search/known_test.go`. The letter in `TestAShortageThatWasMadeGoodGivesNoDoubt` could never have left, so it is now offered before the cut.

**Left.** A friend whose share is under four times the node's mail need hold nothing. An entry or outcome with no room at a friend is `erased`. An unconfirmed letter need not settle while its destination's friends cannot write. The audit's excuses are as they were.

**A false alarm.** Seed 84003038 of `--aim limits` is called a loss. Its client was waiting for an acknowledgement for the 2.2 s in which it could have read, and the node then waits for a dead friend.
