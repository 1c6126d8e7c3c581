# Before the restart, `tally` denied the roll call and lost answers

**Found by** a tester (a model), with `tally_before_the_restart_loses_answers`, which is the test. (U4, U5)

**Cause.** The command went by `roll_call`, which a running node of 9ca07a8 does not send. So `--ask-again` began an unrelated roll call.

**Fix.** Without that field, it goes by `reply_to`, as that release did.
