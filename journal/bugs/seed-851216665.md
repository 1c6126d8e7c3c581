# The judge called a true `recovered` mark false

**Found by** the search, with seed 851216665.

**What happened.** Two nodes that are each other's only friend lose disks twice. A letter is read and acknowledged, every copy of the acknowledgement is lost, and a reader with no cursor gets the letter again, marked.

**Cause.** The mark says that the reader may have had this id, and it had. The judge knew only of copies that are put back as reasons for one.

**Fix.** The judge takes a mark as true if that reader had the letter before a loss that left its node in doubt. The repeat itself is judged as before. The node is unchanged.

**Test.** `TestAMarkOnALetterThatItsReaderHasHadNeedsALossWithDoubt`.
