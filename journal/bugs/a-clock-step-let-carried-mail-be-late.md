# A step of the clock let carried mail pass its deadline

**Seen** by a tester, on real processes: clock_step_lets_carried_mail_pass_its_deadline. The fix of F101 caused it.

**Cause.** A letter was taken while the destination's time of day said that it had time, also if that had just been set back.

**Fix.** The destination goes by the later of its time of day and what that would be with no step since its boot. A clock that is slow from the boot on still takes a letter late.

**Test.** `TestAClockThatIsSetBackLetsNoCarriedLetterPassItsDeadline`.
