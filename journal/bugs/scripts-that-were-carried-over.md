# Ten fault scripts that stop in their set-up

Each sets up a state that the product no longer has. With the change below it keeps its fault and its final check, and holds on real processes. [A second reader](../second-reading-of-the-limits.md) checked each.

| Scripts | Why they stop | The change |
|---|---|---|
| `alert_expired_then_arrives_after_refused_cancel`, `alert_vanishes_after_a_passing_read_error`, `cancelled_alert_goes_out_from_old_data`, `clock_step_ends_an_alert`, `clock_step_ends_an_alert_early`, `flipped_bit_changes_an_alert`, `kb9_alert_is_lost_with_the_disk`, `refused_cancel_says_expired_then_delivered` | They count on the slow pace of an urgent alert to keep a name unsent. | Put a hub between the sender and that name, and 1,000 more absent names before it on the list. Start the name only after the fault. |
| `absent_names_block_live_mail` | It waits for a pending letter to each absent name. | Wait for 1,000 pending letters, and for the alert to call the rest `unsent`. |
| `upgrade_deletes_mail_that_old_program_took` | Its first store has no copy at any friend, so nothing proves its owner. | Make `data-is-mine` before the upgrade. |
