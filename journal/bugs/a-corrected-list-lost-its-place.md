# A corrected list came after the all-clear

**Seen** by a tester, on real processes: corrected_list_puts_the_warning_after_the_all_clear, corrected_list_keeps_the_old_deadline.

**Cause.** A cancel expired unsent names that the new list wanted, and a failed letter was shared.

**Fix.** Such names are passed on. A list that would share a failed letter is refused.

**Test.** `TestACorrectedListKeepsTheFirstOnesPlace`.
