# A purge copied all mail, and missed some

**Found by** a tester (a model): `erased_conversation_stays_on_the_disk` and `catch_up_puts_a_removed_persons_mail_back_on_the_disk`. (P8, PE6, A11)

**How it showed.** A text stayed in `data/` if the inbox was emptied after its conversation was erased, or if 9ca07a8 had erased it. It came back with a catch-up. The purge also waited while no friend was connected, the links were slow or the disk was full.

**Cause.** [The purge](erased-mail-stayed-on-the-disk.md) was one round of trims. So it moved everything that was live, needed friends and room for that, and knew nothing of what died or came back later.

**Fix.** One rule replaces it: a text that was written before the latest erasure leaves the disk as soon as it is dead (`maillog/purge.go`). The erasure's record stays in the log, so every opening looks again. A dead record is replaced where it lies, by what a trim would have left: an entry by its verdict, a letter by one with no body, and a note by nothing. The batch keeps its size and marks. The store copies the segment with those bytes and their checksums changed, and renames it over the old one, so both files are right at every offset. A book that an earlier release wrote counts as an erasure.

**What had to be watched.**

- A batch's run was its nonce. A blanked batch can still go to a friend, so it is sealed under a nonce from its contents, and has no patches.
- A letter with no body and no outcome lapses, and takes a twin with it. So a letter is blanked only if it has lapsed, or its outcome has a copy.
- An entry that a catch-up set aside as unsafe is not blanked, since nobody has read it.
- The tail's last sector is kept in memory for direct writes, and would have brought old bytes back under a new checksum.

**Test.** `TestAPurgeNeedsNoFriendAndFollowsANoteThatGoesLater`, `TestMailThatIsFreedAfterAnErasureLeavesTheLogAndArrivesNoMore`, `TestAPurgeOutlastsAFaultAtAnyStep`, `TestWhatAnEarlierReleaseErasedIsPurged`, `TestABlankedBatchHasANonceOfItsOwn`, and the store's `purge_test.go`. `TestAPurgeLeavesNothingInAnyFile` was written again for the new kind of write. The model has no bodies, and is unchanged.

**Cost.** A node that has had an erasure reads its log once more after each start, at 2.5 MB/s at most. Friends keep their encrypted copies until an ordinary trim. Blanked batches are new in format 5.

**Rejected.** Zeros in place: a power cut between two sectors would cost the rest of the block. Blanking every dead text: that would write most mail twice. Sending only unblanked batches to friends: that needs the trims again.

**What is left.** A segment is not rewritten while the disk cannot give it even the reserve's blocks. A person whom 9ca07a8 removed leaves no sign, so on a node with no conversations her mail goes with the next erasure or trim.
