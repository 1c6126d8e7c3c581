# A cancelled drill passed for the latest roll call

**Found by** a tester, with `tally_falls_back_to_a_cancelled_drill`. It is what was left of F94. `tally` said "Safe" for a home that needed help.

**Cause.** The latest roll call was kept only while another was open. But one that is cancelled or followed is kept too.

**Fix.** The latest is considered last, and is forgotten only if no other roll call stays, for whatever reason.

**Cost.** Its memory is held for as long.

**Test.** `TestTheLatestRollCallOutlastsEveryEarlierOne`.

**The search.** `go test ./internal/node -run DrawnRoll -drawn.seeds 30` now judges this after each step, and also draws small budgets, full disks and roll calls that end.
In the simulator, 9ca07a8 fails 7 of 30 plain seeds and 12 of 30 small ones.
