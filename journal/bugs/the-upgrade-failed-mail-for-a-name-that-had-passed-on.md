# The upgrade failed mail for a name that had passed on

- **Found by** two testers: `upgrade_fails_mail_for_a_name_that_has_passed_on`, `upgrade_refuses_mail_for_a_name_that_passed_on`. [A fix](wrong-holder-under-a-wrong-clock.md) had caused it.
- **How it showed.** With right clocks, a letter for the new holder expired at once if it came by courier or across a restart.
- **Cause.** Such a letter needs the handover's date, and 9ca07a8 noted none.
- **Fix.** That date is reckoned back from today's, by the handover's age.
- **A second case.** Where the letter is of 9ca07a8 too, the ages decide, as they did in that release: `upgrade_expires_a_waiting_letter_for_a_new_guest`.
- **Test.** The three scripts.
- **Cost.** If the node started with a wrong clock that was set right later, the date has the age's error. The letter then goes as it did on 9ca07a8.
- **Open.** A sender on 9ca07a8 gives no date, so its waiting letter expires after a restart that no friend has timed: `blackout_fails_an_old_senders_mail_for_a_new_holder`. To believe its age would let a wrong clock give it to the wrong person.
