# A reader that was added again got mail twice after an image

- **Found by** the search's `apps`, seed 3500000178.
- **Showed as** messages that came again, once the node had noticed the image, to a reader that had acknowledged them on it.
- **Cause.** The lost branch had removed the reader and added it again. On the image, acknowledgements extended the old row, whose birth the returning tombstone hides.
- **Fix.** As the tables open, a reader's last update on the node's own branch is written as a further version of the new row, if the old one is hidden and no deletion has followed that update. The cursors are joined as after any fork. With no new row, the reader stays removed.
- **Only reasoned.** A new birth at each acknowledgement would bring back readers that were removed for good. The first birth in each value would lengthen every acknowledgement's record.
- **Test.** `TestAReaderThatWasAddedAgainGetsNothingThatItAcknowledgedOnAnImage`. **Cost:** one record for each such reader, and no new format.
