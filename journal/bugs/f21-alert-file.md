# F21 and KB9: an alert's file had no copy, checksum or safe clock

- **Found by** the testers `record`, `guards` and `clients`, in seven scripts. An alert was lost with a disk or a passing read error, altered by a flipped bit, sent after a 507 or from an old `data/` after its cancel, and ended by a step of the clock.
- **Cause.** It lived in `data/alerts/`, outside all that protects mail.
- **Fix.** It is in the log ([f19-alert-overtaken.md](f19-alert-overtaken.md)), on the log's clock. After a restart it waits for a friend's answer before it goes on.
  The files of 843aa44 are imported before any offer, and removed once that is confirmed. Their names and key are checked by the id, and their body by a letter's id if one was saved. A file that cannot be read is tried again.
- **Tests.** `TestAnAlertGoesOnAndItsStatesNeverGoBack`, `TestACancelledAlertStaysCancelled`, `TestAnAlertOfTheLastReleaseGoesOn` (with a file that 843aa44 wrote), `TestAnOldAlertKeepsItsStatesAndIsCheckedByItsLetters`.
- **Cost.** The 202 waits for friends' copies: 0.5 s for 50,000 names on loopback. Other mail waits behind those 0.6 MB. While the node catches up, an alert gets 503, as an offer does.
