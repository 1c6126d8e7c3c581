# One boot with a date ahead brought an ended warning back

- **Found by** the tester of the fixes to disks (`one_boot_ahead_brings_an_ended_warning_back`). No release had it.
- **Showed as** a warning of 6 hours that was in force after 25 hours with no power.
- **Cause.** Time spent off [counts from the highest date](f161-an-older-bulletin-won.md), whose lead never wore off. By its own dates a node cannot tell that from one boot that was a day behind.
- **Fix.** A bulletin's number is its sender's date. A clock that agrees with another node's drops a lead of up to a week. A longer one stays, since boards with no battery agree on their firmware's date.
- **Test.** `TestAnEarlierBootAheadBringsNoEndedWarningBack`.
- **At the sender,** the numbers show no other clock. One that has such a lead now asks each friend for the date, once in a session (`...AtItsSender`). That costs 10 bytes, and none without a lead. Version 0.7 skips the question. A mark that stood still would count the running time twice, and hide live warnings.
- **Left.** With no friend that has its date in that whole run, the sender sees the same in two histories. It booted a day ahead, then right, and was off for a day. Or it booted right, then a day behind, and was off for minutes. It shows the warning in both, which is the limit "Unmeasured time".
- **Elsewhere.** The mail log's highest date keeps its lead too, but only marks lines of the export as `estimated`, and changes no time.
