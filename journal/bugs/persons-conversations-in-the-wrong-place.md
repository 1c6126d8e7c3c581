# A person's conversations went to a file that nothing read again

**Found by** a tester (a model): `blackout_loses_a_persons_conversations`, `passing_read_error_loses_a_persons_conversations`, `persons_conversations_vanish_when_the_disk_is_back`, `moving_off_the_stick_hides_peoples_conversations` and `late_stick_loses_conversations_to_the_old_data`.

**How it showed.** After a blackout or a start without the data disk, what was read in that run was gone.

**Cause.** Her book had its own code, with no stand-in. The owner's wrote to an old copy under the mount point.

**Fix.** All books open by `Book.find`. A file under the mount point becomes the stand-in.

**Test.** `TestAPersonsBookOutlastsABootThatTakesItsDiskForAway` and `TestWhatIsDoneWithoutTheDataDiskHoldsOnceThatIsBack`.

**Cost and what is left.** A node whose data/ has moved off its disk keeps its conversations beside data/.
