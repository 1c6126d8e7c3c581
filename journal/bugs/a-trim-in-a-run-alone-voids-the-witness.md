# A trim in a run alone voided the witness (Y1-3)

**Found by** a tester, with `trim_in_a_run_alone_voids_the_witness`. After a jump of 10 minutes, a letter of 24 s was said to be 624 s old, and expired early. 9ca07a8 fails too.

**Cause.** A witness may take away only the gaps between boots that the batches still show (`Log.Guessed`). A trim drops the earlier boot's batches, so the next start finds no gap.

**Fix.** A note that is carried forward takes the sum of those gaps with it. The bound must stay, or a friend that has slept would take running time off ages.

**Test.** `TestAFriendShowsAJumpThoughTrimsHaveDroppedItsBoot`. A first form, which only purged, passed without the fix: no batch was dropped.

**Cost.** A few bytes in such a note, which is a new kind of record in format 5. Gaps that 9ca07a8 has trimmed away stay unknown.
