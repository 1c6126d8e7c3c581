# F73: a friend without its store costs each end 22 seconds

**Found by** a tester: `friend_without_its_store_costs_each_end_22_seconds`.

**Cause.** A friend counted as answering until it had owed an answer for 22 s, though its link had said that it only relays.

**Fix.** Such a friend does not count as present. The script's letter took 44.1 s, and now takes 0.1 s (real processes, one run each).

**Test.** `TestALetterDoesNotWaitForFriendsThatHaveNoStore`.

`new_data_disk_keeps_the_service_from_starting` still fails, for another reason. Its mast relays, and the letter can be read at once.
But the script waits for `delivered` with no reader, and an entry with no copy is called that only once it is acknowledged (KA25).
