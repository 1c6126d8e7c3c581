# F104, KC12: an earlier restore makes new carried mail unknown

**Found by** a tester: `old_restore_makes_new_carried_mail_unknown`.

**Cause.** A carried letter leaves for the era that its sender remembers. Clocks could take back other letters that left without asking, but not these.

**Fix.** That rule now covers carried letters. The models have no such clocks, and are unchanged.

**Left.** It stays `unknown` if nobody timed a restart of its sender, or if it has waited longer than the destination can show its era to have lasted.

**Test.** `TestCarriedMailThatIsYoungerThanARestoreArrives`.
