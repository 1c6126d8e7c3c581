# A node counted on copies that had gone (F3, R1)

**Found by** the testers `disks`, `operator` and `t-record`, with four scripts.

**How it showed.** The status said `covered` while no friend held the mail, and one lost disk then took it.

**Cause.** A friend erased a shelf in silence, and one whose link was down was never asked, so it counted as a holder for good. After a restart, so did any friend that had not answered.

**Fix.** A keeper tells a former friend through the mesh, seven times in half a minute. A node tries its token whenever a friend asks anew, which shows a remove and add. A friend that is out of reach stops counting for a first copy after 30 s, and for a second after 10 minutes. That also covers a friend that is ruined, or runs the earlier release. `covered` needs a known holder for each batch.

**Not chosen.** Asking absent friends through the mesh now and then. It costs a look-up for each dead link in a hurricane, and learns nothing of a friend that is gone.

**Tests.** `internal/node/holders_test.go`. The scripts hold on real processes.

**Cost.** A log is copied again after a long cut. `covered` is false at a node that has been alone for 30 s.
