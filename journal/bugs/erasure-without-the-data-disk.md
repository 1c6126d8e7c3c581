# An erasure was undone when the data disk came back

**Found by** a tester (a model): `erasure_is_undone_when_the_stick_is_back`.

**How it showed.** Conversations that were erased during a run without the disk were shown again.

**Cause.** The erasure named only the stand-in's lines.

**Fix.** It leaves word beside the stand-in, and the disk's file follows that before it is shown.

**Test.** `TestWhatIsDoneWithoutTheDataDiskHoldsOnceThatIsBack`.

**Cost and what is left.** One more small file. Unread messages on the disk stay.
