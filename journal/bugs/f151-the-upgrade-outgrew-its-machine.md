# The upgrade outgrew its machine (F151)

**Found by** a tester, with four scripts. It killed a board of 48 MiB at each start, filled a disk for good, brought back an erased text while it was stuck, and filled a thin link.

**Cause.** Each old line got a row in memory, the file went only at the end, only a whole import was noted, and all history was copied anew.

**Fix.** Packs, a file that goes in parts, a note of how far it has come, and old notes that stay the copies on slow links. See [the decision](../history-that-stays.md).

**Test.** `legacy/small_test.go`, and the scripts `upgrade_fills_a_small_disk_for_good` (with `stuck`, for a node that 0.7 has left so) and `upgrade_short_of_room_brings_an_erased_message_back`. The scripts on the board and the thin link held, but take too long for every run.
