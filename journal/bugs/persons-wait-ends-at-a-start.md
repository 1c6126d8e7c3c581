# A person's `wait` did not outlast a start

**Found by** a tester (a model): F91, `persons_wait_does_not_outlast_a_start`.

**How it showed.** Her read with `wait=60s` got 503 at once, where the owner's waited.

**Cause.** She was looked up before the wait began, and that fails while the mail is closed.

**Fix.** The look-up waits too, out of the same time.

**Test.** `TestAPersonsWaitOutlastsAStart`.
