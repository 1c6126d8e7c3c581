# A timed restart expires an old sender's letter (open)

- **Found by** a tester (a model): `old_senders_letter_expires_after_a_timed_restart`.
- **How it showed.** A node on 9ca07a8 wrote to a name about 4 s after it had passed on. Her node was off for 15 s, and the letter expired, though friends had timed that restart.
- **Cause.** A friend's timing can be out by 4 s and a sixteenth of the span, so the letter may be for the former holder. A letter of 9ca07a8 has no date to settle that.
- **Why it stays.** A smaller margin can give a letter to the wrong person, which is worse than a true `expired`. To record each restart's own error would narrow the margin, and was not tried.
- **Tests.** That script and `TestAnOldSendersLetterOutlastsATimedRestart`, which are expected to fail.
