# A trim in a run alone voids the witness (Y1-3, open)

**Found by** a tester, with `trim_in_a_run_alone_voids_the_witness`. After a jump of 10 minutes, a letter of 24 s was said to be 624 s old, and expired early. 9ca07a8 fails too.

**Cause.** A witness may take away only the gaps between boots that the batches still show (`Log.Guessed`). A trim drops the earlier boot's batches, so the next start finds no gap.

**Not fixed.** Without that bound, a friend that has slept would take running time off ages. The gap must outlive the trim instead, perhaps in the note as it is carried forward. That changes a record, and was not tried.
