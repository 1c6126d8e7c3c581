# F28: a list that was run again was sent twice

- **Found by** the tester `clients`: `rerun_of_a_list_sends_twice.py` and `rerun_of_a_list_after_a_lost_disk_sends_twice.py`.
- **Cause.** The run's key was dropped once it was older than the deadline, and lay in `data/`.
- **Fix.** It lies beside `data/`, and stays until a run is through. So that next week's "boil water" is not swallowed by a run that was interrupted today, a run that finds its alert over says that it sent nothing, and exits 1.
  A waiting command no longer starts an alert anew when the node does not know it (tester `t-clients`, `waiting_list_command_restarts_a_dead_alert.py`).
- **Test.** `TestAnInterruptedListIsNeverSentTwice`.
- **Cost.** After an interrupted run, sending the same words again takes one more run, or a new `--key`.
