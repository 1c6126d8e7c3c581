# F29: erased conversations returned, and conversations filled a small disk

**Found by** the tester `clients`, with four scripts, which now hold. The flipped bit was a lead of the tester `guards`.

| Cause | Fix | Test that failed without it |
|---|---|---|
| An error in reading was taken for an empty file. | The book copies and writes nothing until both its files have been read. | `TestNothingIsCopiedUntilTheFilesHaveBeenRead` |
| After damage it copied the whole inbox again, as it could not tell what was lost from what was removed. | A file that is written afresh lists its received messages at both ends. Only those that are missing, and what came later, are copied again. | `TestNoDamagedByteBringsBackWhatWasRemovedOrLosesTheRest` |
| A line had no checksum, so a flipped bit changed a text. | Each new line has a CRC-32. | `TestAFlippedBitChangesNoText` |
| Erase removed the file before it saved the cursor. | It saves first, and again afterwards if the disk was full. | `TestTheErasureIsOnDiskBeforeTheFileGoes` |
| The limits were 8 MiB each on any disk. | Each is at most an eighth of the disk. | `TestTheBookKeepsToItsShareOfASmallDisk` |

A list of removed ids was the other design. It grows until the inbox is emptied, and the list of what stays is bounded by the file.

**Cost.** 17 bytes a line, and about 40 for each received message in a file that was written afresh. On a disk under 64 MiB, history past the new limit is cut at the first start, with the usual gap.
