# Wrong pages outlasted a revoked liar (KA16)

All figures are from the simulator, with a mock member.

- **Found by** [reasoning](kb28-a-faulty-relay-or-landmark.md). It had no test and no attempt.
- **How it showed.** A relay in the middle of a row of 40 changed one name in the pages that it passed on, and was then revoked. First letters to that name still took 131 s, half an hour on. That is until the sender asked a landmark on the other side, and it asks only eleven.
- **Cause.** A copy is described by its edition and length, so nothing compared its lines.
- **Fix.** 30 s after a new notice, each book has its neighbours say again what they have. It then shows each page's landmark a digest of its copy, twice. One wrong digest has the page written afresh.
- **Tests.** `TestWrongCopiesOfPagesDoNotOutlastARevokedLiar`: under 3 s, three minutes after the revocation. `TestOnlyAWrongCopyHasAPageRewritten` and `TestANoticeHasNeighboursSayAgainWhatTheyHave`.
- **Cost.** After a notice, a landmark sends one short packet in 10 s at most, and fewer on thin ways and in large networks. By arithmetic, a whole audit takes hours at 40,000 nodes. Pages are drawn at random, so one with many wrong copies is mended far sooner.
- **Not built.** Rewriting every page at each notice is simpler, but has every book fetched again whenever a phone or a router is lost. An audit at every start would spend a slow radio's airtime.
- **Left.** A landmark on 9ca07a8 ignores the digest, and one that restarts forgets its audit.
- **Wrong guess:** that a relay which empties the answers would hide the name too. In the row, the copies caught up without the fix. So only the unit test shows that part.

The other two ways, landmarks that all deny a name and forged urgent bodies, had [their attempts](ka17-more-ways-for-a-liar.md#left), and had no new one.
Asking landmarks beyond the eleven was set aside by reasoning: the answer comes back by the sender's anchors, which are among the liars.
