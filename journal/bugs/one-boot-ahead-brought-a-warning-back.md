# One boot with a date ahead brought an ended warning back

- **Found by** the tester of the fixes to disks (`one_boot_ahead_brings_an_ended_warning_back`). No release had it.
- **Showed as** a warning of 6 hours that was in force after 25 hours with no power.
- **Cause.** Time spent off [counts from the highest date](f161-an-older-bulletin-won.md), whose lead never wore off. By its own dates a node cannot tell that from one boot that was a day behind.
- **Fix.** A bulletin's number is its sender's date. A clock that agrees with another node's drops a lead of up to a week. A longer one stays, since boards with no battery agree on their firmware's date.
- **Test.** `TestAnEarlierBootAheadBringsNoEndedWarningBack`.
- **Left.** The sender has no other date to go by (`...AtItsSender`). A mark that stood still would count the running time twice, and hide live warnings.
- **Elsewhere.** The mail log's highest date keeps its lead too, but only marks lines of the export as `estimated`, and changes no time.
