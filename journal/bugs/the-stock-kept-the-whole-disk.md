# The stock kept the whole disk

- **Found by** a tester, with a node that ran as root on a full ext4 disk of 12 MiB and lost it several times. Its log was under 600 kB, `data/stock` had 6.6 of 7.2 MiB, and the page could not write.
- **Cause.** Root's share of the disk was in use, so freed blocks did not show as free, and the store hoarded its dead segments. Its probe gave back one block at a time, ever more rarely, which never refilled that share.
- **Fix.** A hoard of a quarter of the disk past the reserve probes with up to an eighth.
- **Test.** `TestALargeHoardIsGivenBackOnceRootHasItsShare`. The tester's load, which had failed 4 of 5 runs, held in 3 of 3.
- **Cost.** A program of root that goes on filling the disk can take such a hoard down to an eighth. A smaller hoard stays as before.
