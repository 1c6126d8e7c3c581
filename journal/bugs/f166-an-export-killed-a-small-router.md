# An export killed a small router (F166)

**Found by** a tester, with `saving_the_log_kills_a_small_router`.

**Cause.** The table held every row with its text.

**Fix.** It holds a part at a time, and reads its sources again for each. If one cannot be read, the answer breaks off. See [the decision](../history-that-stays.md).

**Test.** `TestATableIsTheSameInAnyMemory`.
