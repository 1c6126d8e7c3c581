# A friend's late write was taken for a clone

- **Found by** `search --aim couriers`, seed 850000276. A node stopped as cloned, though only one copy of it had ever run.
- **Cause.** Its friend's disk failed during a write, and the node was put back to an image. The friend answered the new boot, and then got that write onto its disk. A friend that has answered, and later holds what the log lacks, was taken to have heard from another copy.
- **Fix.** An answer counts for that only if it lists no write that hangs or has failed. The node now catches up instead.
- **Cost.** A friend is no witness of a clone until that write has ended.
- **Test.** `TestAHungWriteThatEndsAfterAnImageIsNotTakenForAClone`.
