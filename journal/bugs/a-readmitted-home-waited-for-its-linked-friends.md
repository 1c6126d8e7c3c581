# A home that was let back in could not finish a restore

- **Found by** a tester. It called its two linked friends former ones.
- **Cause:** its keepers took being shut out for a removed card.
- **Fix:** they keep such a friend's copies like those of one that is off.
- **Test:** `readmitted_home_waits_for_its_linked_friends_after_a_restore`.
