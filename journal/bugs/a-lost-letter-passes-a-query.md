# A lost alert's letter can arrive after its name was called expired

**Found by** the fixer `f-alerts`, in the simulator. [The fix to PC2](pc2-cancel-spoils-the-next-list.md) caused it.

**Cause.** A query leaves no refusal. So a letter that was still on its way is taken afterwards.

**Fixed in part.** Queries begin 20 s after the log opens, and 10 minutes after a catch-up in doubt.

**Why the rest stays.** After a catch-up with no doubt, the node cannot tell two histories apart: the key is new, or an alert with it left while no friend could write. Only a refusal is right for the second, and it spoils the next list in the first, which is plain use.

**Tests.** `TestALostAlertsLetterThatIsOnItsWayIsNotCalledExpired`. `...ThatIsLongOnItsWay...` is expected to fail.
