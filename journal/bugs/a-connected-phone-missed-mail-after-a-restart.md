# A connected phone missed the mail that waited out a restart

- **Found by** a tester: 4 of 5 urgent letters never rang.
- **Cause:** a stream that began during the start slept for a second after the mail opened, a person's was never listed, and forwards waited for no phone.
- **Fix:** every stream is listed from its beginning and reads at once, and every acknowledgement waits for the phones.
- **Test:** `phone_that_redials_at_a_restart_misses_the_waiting_mail`, and its case `person`.
