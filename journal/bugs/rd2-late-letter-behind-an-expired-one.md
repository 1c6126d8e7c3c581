# RD2: a late letter ends `unknown` behind one that only expired

**Found by** the core's tester, on real processes. (D5, B2)

**How it showed.** A letter is accepted with one copy, and its disk is away for a while. A later letter to that name expires. The disk comes back, and the first letter is `unknown` at once. A repeat of its key sends nothing.

**Cause.** The later letter's cancel lets the destination forget all below it, and leaves its last where it was. The sender went by that last, so it sent a piece. "Forgotten" for a letter that has left means `unknown`.

**Fix.** A letter that turned up late is asked about before it first leaves. If it is forgotten it is outrun: it waits, and a repeat sends it.

**Turned down.** Taking "forgotten" with a lower last as proof that it never arrived. That last lags until it has copies, so a cancel that was held up could give a false `expired`.

**Left.** A repeat that was accepted while the disk was away gives way to the first try, and waits with it until the key is repeated again. Keeping the repeat could put it behind a later letter from the same disk.
That is the known issue of a letter that a later one has passed.

**Cost.** One more round trip for each window of late letters.

**Test.** `TestALateLetterWaitsIfALaterOneHasOnlyExpired` failed before.
