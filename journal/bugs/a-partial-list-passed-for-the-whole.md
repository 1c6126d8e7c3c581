# A partial list passed for the whole (F139, F144)

- **Found by** two testers. A half-open node's `tally` said that there was no roll call, and an interrupted list was sent twice.
- **Cause:** the client dropped `partial` from the list of alerts, and a tally and the conversations never had it.
- **Fix:** that list comes with an error, so that no caller can overlook it, and the other two say `partial`. A restored node refuses each list once while it is half open.
- **Test:** `tally_at_a_half_open_node_says_there_is_no_roll_call`, `list_run_again_at_a_half_open_node_sends_twice`, `alert_at_a_half_open_node_gets_a_later_repeat_refused`, `half_open_tally_of_a_repeat_forgets_a_call_for_help`, `half_open_node_says_that_it_keeps_no_conversations`.
