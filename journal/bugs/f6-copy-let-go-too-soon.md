# A copy was let go before its replacement had one (F6, KB1 to KB5, KB13, R3)

**Found by** the fault search (seeds 40085205, 40005538, 40043712, 50079876, 50088660), and on real processes by the testers `record` and `t-record`.

**How it showed.** With a full friend, one lost disk took letters that had two copies, or were `delivered`, or turned `delivered` into `unknown`.

**Cause.** A mark stood in for a trim or an outcome that fitted nowhere, and friends were then told to drop what it replaced. A catch-up voided replaced batches, which the model never did.

**Fix.** A friend drops a record only once it has the trim that carries it on, or two others do. A letter gives way only to an outcome that is as well copied, and the destination keeps its verdict until then. A term lists what was replaced, which counts again if anything kept is lost. An unread entry with no copy is never `delivered`.

The prototype added a wrong answer: in one harsh seed 116 letters went from `delivered` back to `unconfirmed`, as a friend kept them and their outcomes fitted nowhere. The log now trims past such letters at once, which gives the friend the outcomes in their place. That seed has none left. Hiding such outcomes was only reasoned: a friend whose disk stays full would hold up every later outcome.

**Tests.** `internal/node/copies_test.go`, `TestNoCopyIsLetGoBeforeWhatReplacesItHasAsMany`, and the model's `without/drop-when-replaced` and `without/replaced-counts-again`. In 600 harsh seeds of the simulator, letters that had a copy and were left with no state fell from 31,941 to 0, and `delivered` ones that could never be read from 63 to 0.

**Cost.** Outcomes stay at a small friend, so it fills sooner: those seeds accepted 8% fewer letters with a copy. Of 3,000 other seeds 12 were late, and 9 of those pass at 843aa44. Eight of the nine came with the prototype, and are letters that stay `unconfirmed` or wait.

**Two promises.** A letter fits at no friend, and its deadline passes unread. In one history the disk lasts, and in the other it is lost tomorrow. `delivered` is a silent loss in the second, so it comes late in the first. `TestMailAtFullFriendsIsDeliveredInTime` shows that.
