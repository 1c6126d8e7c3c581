# Mail for names that are off filled a hamlet's radio (F170)

**Found by** a tester, on real processes. An alert from a hamlet to 1,500 absent names kept its radio of 5 kbit/s full for as long as it was watched. So did 360 texts from the town for twelve dark homes, and texts for the others were then refused.

**Cause.** Four things had no bound. The stub's landmark asked an exit again for nearly every look-up, and past 2,048 names forgot them all. Each node sent its own polls across. With groups, the landmark followed the whole coast's arrivals. And senders went on trying absent names: those outside often cannot tell that a radio is on their way.

**Fix.** The landmark asks once, under a ration, and pools all polls. Senders leave a name alone while it is absent beyond a gate. The outer gate looks up silent homes, and drops tries of the absent ones. [The decision](../absent-names-and-radios.md) has the design and its costs.

**Tests.** The three in `internal/mesh/relay/absent_test.go`, and `TestNobodyCallsDrownedFriendsAcrossTheRadio`. Both of the tester's scripts hold, with texts in 1 to 3 s.
