# A friend was not asked again for ten minutes

**Found by** the search aimed at links, in the simulator (seed 133, while the links were being mended).

**How it showed.** A node's only link had been very slow, and was sound again. The node took no more mail.

**Cause.** For a moment the link's expected round trip was 691 s. The next retry was timed by that, and was not moved when the estimate fell.

**Fix.** A retry is brought forward whenever the link's figures change. **Test.** `TestARetryComesSoonerOnceALinkIsKnownToBeFaster`. The seed is no longer stuck, though its mail is late while the link is slow.
