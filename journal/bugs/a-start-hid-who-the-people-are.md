# A start hid who the people are

- **Found by** a tester. A removed guest's forward got the bulletins in force again at each restart, and a guest's offer got 503 where the owner's waits.
- **Cause:** no person can be looked up during a start. The forward took that for leave to send, and the offer for a refusal.
- **Fix:** both wait out an ordinary start. Bulletins still do not wait for a catch-up.
- **Test:** `removed_guests_forward_gets_bulletins_at_each_restart`, `guests_offer_does_not_wait_out_a_start`.
