# A letter that just missed a question waited a whole round trip

- **Found by** the pinned seed 208437 of the search. Its row 11 arrived after 29.4 s over a round trip of 11 s, and after 30.05 s once a keeper's answer had 4 bytes more. (T4)
- **Cause.** Two letters were offered together, and the question left between them. A second question was due after half a timeout, but not on a path that had lately been congested, as this one had.
- **Fix.** Only a load on the way holds that question back. The row now arrives after 25.1 s.
- **Test.** `TestSeedsThatOnceFailed`, which failed with those bytes and without this.
- **Cost.** At most one more question in half a timeout, on congested paths whose timeout is over 8 s.
