# F58: a short letter waited for a round of photos

**Symptom.** While 48 homes each sent a clinic one photo, another's 20 bytes took 54 s (real processes).

**Cause.** Whole letters wait in memory until friends can copy them, and senders took turns by where their letters *began*. All newcomers begin at the same place, so the short letter was the 49th.

**Fix.** A turn's place is where its letter *ends*. That alone is not enough (reasoned): once the first photo is taken, the queue's clock is at the end of all of them, and a later short letter is last again.
So while others wait, the clock stays one longest letter behind. It catches up when nobody waits, or a sender would pay for what it had sent to an idle node.

**Result.** The slowest of 19 short letters takes 2.3 s, and the photos 56 s (real processes, one run). It still waits for the one or two photos that are being copied.

**Test.** `TestAShortLetterWaitsForNoRoundOfPhotos`.
