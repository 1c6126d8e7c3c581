# The judge let a stranger's lost disk excuse `unknown`

- **Found by** a second reading of the judge's rules for friends that come and go. (D5)
- **How it showed.** In a made-up history a letter ends `unknown` after one lost disk, and the run passes. The only other loss was at a node that had never been a friend.
- **Cause.** The search gives a node a link to each other, which it may take up later. The judge took every such link for a friend: one whose copy could be gone, and for whom a catch-up may wait.
- **Fix.** It leaves out the links that are never taken up. One that is taken up later casts no doubt on an earlier catch-up.
- **Test.** Two cases in `TestFriendsThatComeAndGo`. The first was seen to fail before. Seeds 1 to 1,500 of `--aim friends` pass with the stricter judge.
- **Left.** The judge still lets a catch-up wait for a node that is a friend only earlier or later in the run.
