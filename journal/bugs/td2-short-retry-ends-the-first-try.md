# TD2: a short retry that has run out ends its first try

**Found by** a tester of the fix to AD1, on real processes. It is older than that fix. (I6, B2)

**How it showed.** An alert with an hour to live is on a disk that is away. It is started again with 3 s, and runs out. The disk comes back, and a home that was off never gets it.

**Cause.** Both tries have one id, and its names have been shown as failed, which must not go back to `pending`.

**Not fixed.** The node has promised both the hour and the failure under one id. It keeps the failure, since its sender has been told. `TestAShortRetryThatRanOutDoesNotEndItsFirstTry` is expected to fail.
