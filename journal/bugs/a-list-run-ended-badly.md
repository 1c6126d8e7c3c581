# A list run ended badly, or not at all

**Seen** by a tester, on real processes: repeat_of_a_finished_roll_call_sends_nothing (F94), list_run_killed_at_its_end_sends_twice (F96, KA12), one_full_inbox_hangs_a_list_run (F100).

**Cause.** A run that was finished with `--key` left its file, so the next run went on with it. Ctrl-C after the file was removed made a finished run look interrupted. A name whose letter was refused was waited for without `--wait`.

**Fix.** Such a run removes its file, and ignores Ctrl-C from then on. A refused name is printed after 30 s, with the reason.

**Test.** `TestARunThatIsFinishedWithItsKeyLeavesNoFile`, and those scripts.

**Behind 16 later alerts** (`FAULT_CASE=restored`), the node had forgotten the alert and the folder had lost the key, so the list went out twice. A forgotten alert now leaves its id and a digest of its text and names, which the command checks against its receipts.
That costs one new kind of record and one call, and lasts 7 days or 1,024 other texts. `TestAForgottenAlertLeavesATraceForAWeek` shows it.
