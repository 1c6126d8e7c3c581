# An erased line returned with the other branch of a fork (F178)

**Found by** the search, in seed 8830015 of `--aim apps`. Its seed 128, which was judged a loss, is another thing: a restored node waits half open for a former friend that has removed it, and the letter is on a friend's disk.

**Cause.** A node on an image took a keyed letter that its lost branch had taken too. The join lists such a letter in the lost branch, and only an acknowledgement by cursor covered it there. This one had been freed out of turn, as all mail is behind a person's.

**Fix.** The join drops the letter if readers have freed its twin. With only that change, 0.7 passes the seed. After a further loss in doubt a trim may hide why the twin is gone, and the letter is then listed again. The model has no freeing out of turn, and is unchanged.

**Test.** `TestALetterThatOneBranchHasFreedDoesNotReturnWithTheOther`.
