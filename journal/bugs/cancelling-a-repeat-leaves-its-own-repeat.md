# Cancelling a roll call's repeat leaves a repeat of that repeat

**Found by** a tester (a model), on real processes. 9ca07a8 has it too.

**How it showed.** An alert named a repeat in `reply_to`. That repeat was cancelled, and the home was still asked. `tally --ask-again` makes no such chain.

**Cause,** by reading. `repeatsOf` matches only the first roll call.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `correction_sent_again_skips_a_name:repeat` is expected to fail.
