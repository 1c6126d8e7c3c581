# A refused letter became `unknown` at a half-open node

**Open.** Found by a tester's storm on real processes, and before that in [the storms of seed 8207](breaches-in-the-storms-of-seed-8207.md).

**How it showed.** Three letters for a guest who had left were `unconfirmed`, with `no_such_person`. Their destination then lost its disk, with a friend off. 20 s later they were `unknown`, an hour before their deadlines.

**Cause.** A sender abandons each failed letter that left for the earlier era, so that later mail can pass. It does so even if it holds the destination's refusal. The storm's checker knows only a cancel and a deadline as ways to fail, which is why it had no name for this.

**Why it stays.** `unknown` is true, and nothing arrives. To keep the letter `unconfirmed`, a claim would have to pass over it. But the refusal is not yet at every friend, so the other branch of an image may have taken the letter, and it would then turn up behind later mail. That needs a new rule in the flood model, whose only job is to make a true answer definite. It was not built.

**Test.** `TestARefusedLetterExpiresThoughLaterMailPassesItAtAHalfOpenNode` is expected to fail.
