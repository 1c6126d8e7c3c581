# A refused bulletin held up a forward's later ones

**Found by** a tester (a model), by reading. Another showed it with `refused_bulletin_blocks_all_later_ones`. (FW3)

**Cause.** A forward retried the first bulletin that its server had not taken, for up to 7 days. Mail can be skipped by a command, but a bulletin cannot.

**Fix.** After an answer which says that a repeat will not help, the next bulletin is tried. The refused one is still retried, and the status still warns. Any other failure keeps the order.

**Test.** `TestOnlyABulletinThatIsRefusedIsPassed`.

**Cost.** If the server relents, it gets that bulletin after later ones. A restart meanwhile repeats those.

**Other leads of that reading.**

- `/v1/outcomes` takes another person's cursor. It names a place in the one feed of the node, and gives just the caller's outcomes from there. Nothing is freed by it. No breach.
- An offer that waits behind a long list can be accepted after its token is revoked. The call came while the token was in force. No breach.
- The page [showed an answer](the-page-showed-an-answer-in-doubt.md) that might not stand.
