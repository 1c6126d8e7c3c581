# A person's erasure got 507 after a lost disk (X1-8)

**Found by** a tester (a model), on real processes: persons_erasure_gets_507_after_a_lost_disk.

**Cause.** Her folder is made when she starts conversations. The erasure synced it, and reported its absence as a full disk.

**Fix.** A folder that is not there has nothing to remove.

**Test.** `TestABookWhoseFolderWentWithADiskCanBeErased`.
