# Mail can be late when many poor links return from a long cut (V5)

**How it showed.** On real processes and busy processors, ways of 12 hops with 49% loss on each link were cut for 2 minutes. Letters then took 26 to 50 s, and 5 of 10 missed the 30 s.
At 843aa44 they took 12 to 34 s, and 1 of 5 missed it. After a cut of only 3 s, 2 of 5 missed it too. So such a way has little time to spare, however it was cut.

**Cause, in part.** A long cut spends the budget of F46, so a lossy link dials and pings seldom. The last link of a way was up after 9 to 17 s, where it had been 3 to 4 s.
What takes the rest of the time is not traced.

**Test.** `TestALongLossyWayCarriesMailSoonAfterALongCut` is expected to fail: 5 of its 20 seeds are late, and the median is 28 s. At 843aa44 that was 2, and 17 s.
