# A repeat was answered from memory (F149, and two rows of F168)

- **Found by** the tester of failing cards, with a disk that fails at a chosen flush.
- **Showed as** a 202 for mail that was on no disk, a 507 for mail that then arrived, a name given twice, and a revoked token that came back. A card that failed between a commit's syncs passed for an old disk, and a worn system card stopped mail on a sound stick.
- **Cause.** Each took what the kernel showed for what the disk had. The repeat of adding a person got 409 from memory too.
- **Fix.** [One proof for the store, and one for folders](../proof-of-a-sync.md). A file system that has given up counts as read-only.
- **Tests.** `TestAnOpeningKnowsHowTheLastWriteOfItsProcessEnded`, `TestAFailedWriteLeavesNothingOrBreaksTheStore`, and the scripts on Btrfs, the authority's stick, the token and the system card.
- **Cost.** One more sync for each edit of a folder. While a write is in doubt, new offers get 500 and not 507.
