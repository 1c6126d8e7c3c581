# A failed sweep showed erased messages

**Found by** a tester (a model), with `erased_conversation_returns_if_one_sweep_fails`. (P8, K1)

**How it showed.** An old `data/` was put back on a disk with less room than its conversations took. An erased conversation was shown again, also once there was room. A few seconds with no free descriptor did the same.

**Cause.** The sweep that follows a catch-up tried only once, since each try can fill the disk for a moment. Reading relied on it.

**Fix.** A failed sweep is repeated, with the pauses of any note that lacks room. Until it works, reading skips the erased lines, and the page shows the trouble. An empty file makes the next start answer 503 until it knows the erasures.

**Test.** `TestASweepThatFailsShowsNothingErasedAndIsRepeated`, and the script.

**Cost.** Each try can fill the disk for a moment. Meanwhile what the page sends gets no notes, or the erased lines would get theirs again, so the node is not `covered`.

**Left.** If the empty file cannot be made either, a restart shows those lines for the seconds until its mail opens. `TestASweepThatCannotMarkItsFailureShowsNothingErased` is expected to fail. Answering 503 in every start would end it, but an ordinary start must hide no conversation.
