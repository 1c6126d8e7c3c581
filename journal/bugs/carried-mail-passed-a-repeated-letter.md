# Carried mail passed a repeated letter

- **Found by** a tester of the fix of F142. The repeat expired an hour early, after the outbox had said that couriers had it.
- **Cause:** the pouch asked about it under its former number, and chained later letters to that.
- **Fix:** such a letter ends the pouch, so it and later ones wait for the two ends to meet.
- **Test:** `carried_mail_passes_a_repeated_letter`.
