# A late collector multiplied its loan of memory

- **Found by** `TestABigInboxTakesLittleMemoryAndGivesItsRoomBack`, which failed once at 51 MiB, and then in 1 of 6 runs on three busy cores at 61.
- **Cause.** A busy node's 16 MiB are lent as a share of the live heap, which a cleanup sets after each collection. That can run a whole cycle late. In the trace the heap went from 2 to 12 MB as the inbox was read, and the old 400% made a goal of 62 MB.
- **Fix.** While a loan is out, the runtime's memory limit bounds it in bytes. `GOMEMLIMIT` still holds if it is lower.
- **Test.** `TestALoanOfMemoryDoesNotGrowWithTheHeapWhileTheCollectorIsLate`.
