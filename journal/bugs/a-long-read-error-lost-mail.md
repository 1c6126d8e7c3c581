# A read error of over 15 s lost mail that had no copy

**Found by** reasoning about [the fix for short errors](a-passing-read-error-lost-mail.md). `long_read_error_loses_accepted_mail` shows it.

**Cause.** The catch-up went on without the records. Nothing read them again, a start ignored them as part of an old term, and a trim removed their file.

**Fix.** No wait proves a sector dead, so the store keeps what it could not read.

- An empty file names each stretch of such records. No trim removes their segment.
- The store tries them again, after 2 s at first and every 10 minutes at last, and is opened again if one can be read.
- An opening appends the batches among them to their log. States and labels are left out, as the last of those counts.
- The node catches up if its term has not ruled on one of them. In a friend's log, the owner does so when they are listed.

From there the rules for late records apply, so the model is unchanged.

**Weighed.** Waiting where no friend covers the records would let one dead sector stop a node for good.

**Wrong guess.** The first script sent a later letter to the same name meanwhile, and expected all 51. The 50 came back, and failed as `unknown`, since they may not arrive out of order.
That is the limit *A lost place*: a dead sector and a slow one look the same when the later letter is due.

**Tests.** `TestRecordsThatCanBeReadAgainMuchLaterAreAppendedOnce`, `TestAStoreBreaksOnceItCanReadMore`, `TestAFailedStepLosesNoRecordThatCanBeReadAgain`, `TestAnErasedLogLeavesNoUnreadSegment`, `TestMailThatCanBeReadAgainIsKept`. The script holds in its four cases.

**Cost.** A dead sector keeps its segment's room. A mended one costs an internal restart, and room for a second copy of its records. An erasure overwrites the rest of a kept segment in place, and reaches the unread records once they are back.

## With no free inode

The note could not be made, and a trim and a restart then still removed the segment. The author of the fix had reasoned that.

**Fix.** The note is then a hard link to the format's empty file, which takes no inode. If that fails too, the log drops nothing until a write can make the note.

**Weighed.** To wait alone would let the disk fill, since only a trim frees an inode. A file of the stock could be the note, but trims need those.

**Test.** `TestAnUnreadSegmentIsKeptWithNoInodeForItsNote` has both ways, and a late inode.

**Cost.** Where links fail too, the disk can fill and refuse mail until an inode is freed.

## The owner's trim hid a friend's copies that were back

A tester found this with `friends_reread_copies_are_dropped_after_a_trim`. The keeper applied its owner's floor to the batches that the store had appended, and so never listed them.
A batch after the last label now lowers the floor, as one that the owner sends does. Test: `TestABatchThatIsReadAgainIsListedThoughItsOwnerHasTrimmed`.
