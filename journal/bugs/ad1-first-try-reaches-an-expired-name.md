# AD1: a name that was called expired got the alert when its first try turned up

**Found by** a tester, on real processes. [The fix to PC2](pc2-cancel-spoils-the-next-list.md) caused it.

**Cause.** A query leaves no refusal, so only the sender can stop a first try that comes back with its disk. That lived on if it had another id. With the same id, it replaced a second try that had run out.

**Fix.** When the log opens, an alert that was missing when a later one with its key began inherits the names that expired there with no letter (`outbox/alert_late.go`). A note keeps that, and their letters are cancelled unless a live alert shares them.
A cancel of the same names in another order cancels the first try. With one id, a second try that has ended replaces a first that has not.

**Cost.** The first try never reaches those names, though it may have time left. A second try that ran out ends the first for all names. If the first had a letter to such a name, its cancel leaves a refusal, which spoils a list that starts later with that key.

**Not changed.** The first try of another list still goes to the names that the second calls `unconfirmed`, and can be cancelled by its own id. The rule needs the second try: once the node has forgotten that, a first try that turns up goes on.

**Test.** `TestANameThatExpiredByAQueryDoesNotGetAFirstTryThatTurnsUp`.
