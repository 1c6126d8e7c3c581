# A trim hid that a verdict was unsafe

- **Steps.** Seed 951003946, aimed at disks. A full node trims three entries that are not safe, and then catches up behind a friend that cannot write. It ignored the first two and listed the third. So those two expired an hour early.
- **Cause.** A term calls marks unsafe, and it took those from the batches that it found. A carried record keeps its first mark, and that batch was gone.
- **Fix.** A batch that is unsafe makes the records unsafe that it carries from past the last safe place. Later terms repeat that.
- **Wrong guess.** That the trim lay past a hole. The model showed that case once a full node could trim twice (`without/carried-stays-unsafe`), but the seed still failed. A term in a friend's memory has the same rule in another place, and both now make one call.
- **Test.** `TestARecordThatATrimCarriesIsAsUnsafeAsItWas`. The model has only the hole.
