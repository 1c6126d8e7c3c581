# A replaced token sent mail after a restore

- **Found by** a tester: `replaced_token_sends_mail_after_a_restore`.
- **How it showed.** An offer with the old `api.token` waited through the catch-up, got 500, and was delivered.
- **Cause.** A token was checked when its call began. The mailbox took waiting offers in the step in which it opened, before the revocations were read.
- **Fix.** The mailbox has its host read them first. If that voids any token, all offers that waited get 503.
- **Test.** `TestAnOfferThatWaitedForACatchUpFallsWithItsToken`.
- **Cost.** Honest offers that waited beside it must be repeated.
