# A half-open node on a small disk never became whole, or skipped and passed mail (F138, F135, F142)

**Found by** a tester: `half_open_node_fills_its_disk_and_never_becomes_whole`, `half_open_node_on_an_old_copy_has_no_room_to_catch_up`, `cursor_skips_a_letter_as_a_half_open_node_ends_its_fetch` and `half_open_node_with_a_small_disk_passes_a_letter_that_a_friend_in_reach_has`.

**Causes.** New mail took the room of the past. An old copy made no room once it had a half-open term. A tight disk fetched nothing and said that nothing was coming. And the sieve sorted the list that the log was going through, so a batch was counted and never heard.

**Fix.** [Room is kept back, and made](../half-open-room-and-time.md#room). A tight disk stores the newest batches, and only reads the others. The sieve sorts a copy.

**Tests.** `full_half_open_node_makes_room_for_its_past`, the second and fourth script, `TestAHalfOpenNodeReadsWhatItsDiskHasNoRoomFor`, `TestSurelyReplacedKeepsTheOrderOfWhatWasFound`, and the plot "a small disk" of the search's floods.

**Cost.** On a disk of 40 MB a half-open node takes 216 photos, where 0.7 took 427. If friends hold over a quarter of its free room, their copies cross the links twice. Its inbox and outbox have half of their memory.
