# F17, and parts of F16, F43 and F44: cancels and sweeps

All were found by the tester `letters`.

| Script | Cause | Fix | Test in internal/mail/outbox |
|---|---|---|---|
| `cancel_behind_waiting_mail_never_settles.py` | A sweep looked only at the first 32 open letters. | Cancelled letters have a chain of their own. | `TestACancelBehindLettersThatWaitIsAskedAboutAgain` |
| `acknowledged_mail_stays_pending.py` | The sweep of uncopied letters came back to the oldest only after a whole round. | Each sweep takes the front of a chain, and a stretch of its round. | `TestTheOldestUncopiedLettersAreInEverySweep` |
| `outbox_says_stopped_of_mail_that_arrived.py` | `friends` was said of uncopied letters too. | They wait for `room`. | The same |
| `failed_mail_blocks_new_urgent_mail.py` | A letter named the cancelled one before it, and all cancels went first. | No letter names a cancelled one. At most 1,024 cancels of letters that never left are out, and they give way. | `TestFailedLettersHoldUpNoLaterOne`; the model's `ok/ask-lapses*` |
| `memory_grows_with_mail_to_an_absent_name.py` | Each failed letter joined a list of asks that only sending emptied. | It joins that list only once its name is found. | `TestLettersToANameThatIsNotFoundAreLetGo` |

**Cost.** A sweep may ask about twice as many letters.
