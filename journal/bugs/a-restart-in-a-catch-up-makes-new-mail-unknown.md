# A restart in a restore's catch-up makes new mail unknown (open)

- **Found by** a tester, in the record of a storm: `restart_in_a_restores_catch_up_makes_new_mail_unknown`, which is expected to fail. 9ca07a8 fails too.
- **How it showed.** 74 letters that were offered after the restore ended as `unknown`, and never arrived.
- **Cause,** by reading. `Clocks.EraAge` counts closed time only in this boot. A closed log writes no note of its new era, so the era seems younger than the letter.
- **Fix.** None was tried.
