# A half-open courier vouched for its earlier pouches

- **Found by** a tester. The outbox named no courier after a cancel, and a second courier then delivered the letter.
- **Cause:** the courier waited with the withdrawal, but took the next pouch with the word that it owed nothing.
- **Fix:** a half-open courier always says that it may owe something.
- **Test:** `half_open_courier_lets_a_cancel_be_called_heard`.
