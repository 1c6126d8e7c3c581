# F13: a batch took a message after it had refused an earlier one

- **Found by** the testers `letters`, `clients` and `record`: `batch_accepts_later_mail_after_a_429.py` and four more. A batch to one name got 202, 429, 202. A keyed repeat of a delivered message got 429.
- **Cause.** The daemon noted a 429 only if it came at once, and then answered later offers itself. Offers that waited for a look-up or a start were judged one by one.
- **Fix.** The offers of a batch share a `mail.Batch`. The outbox consults it when it finally judges each one, after it has looked for the key.
- **Elsewhere.** An offer that was not held could take the key of an earlier one that was, and a full hold refused even repeats. Now the earlier offer is judged first, and a full hold only ends the wait.
- **Test.** `TestABatchAnswersAsSingleSendsWouldWhileItsOffersAreHeld`. Two of its cases failed before the fix. The repeat's fault lay in the daemon's code, which is gone.
- **Cost.** None.
- **Later,** the tester `t-fix-clients` found that a blank key was trimmed to none, so a repeat arrived twice (`blank_key_in_a_batch_is_no_key.py`). It gets 400 now, as in a single send; strict_test.go has the case.
