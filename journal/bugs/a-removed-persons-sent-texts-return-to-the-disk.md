# A removed person's sent texts come back to the disk

**Found by** a tester (a model), on real processes. 9ca07a8 has it too, with 9 texts.

**How it showed.** A home lost its disk, gave up a slow friend, and removed a person. The friend then brought the rest. Of her 60 sent texts, 51 or 52 were on the disk, also after a restart.

**Cause,** by reading. Her notes return as live ones. `eraseLeft` erases only her file, and `Notes.Strays` skips trays in `Left`, so nothing drops them.

**Open.** No fix was tried, since it was found too late to test one.

**Test.** The script `removed_persons_sent_texts_return_to_the_disk` is expected to fail.
