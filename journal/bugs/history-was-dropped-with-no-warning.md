# History was dropped with no warning

- **Found by** the search's `apps`, seed 4200000114.
- **Showed as** read lines that gave way to a gap, on a page that had never said `drops_soon`.
- **Cause.** The warning from 80% of the disk's share counted only read lines that had left the inbox. One read mark or acknowledgement can add far more than the other 20%.
- **Fix.** Unread mail and read mail in the inbox count toward the warning. What is dropped, and when, is unchanged.
- **Test.** `TestAPageWarnsBeforeOneCallDropsItsHistory`.
- **Cost.** A small disk with much unread mail warns earlier. The search excuses a gap once the page has warned, so it does that earlier too.
