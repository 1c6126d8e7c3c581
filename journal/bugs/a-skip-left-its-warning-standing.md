# A skip left its warning standing

**Found by** a tester (a model), with `second_skip_frees_mail_that_nobody_refused`. The status still blamed the forward, so the owner skipped again, and a good message was never forwarded.

**Cause.** Nothing ended the forward's pause of up to 20 s. Nor did the warning say that a forward is a person's.

**Fix.** A forward that pauses looks twice a second whether its message is still there. The warning names the person.

**Test.** `TestASkipEndsTheForwardsPause`.

**Cost.** Two reads of one message a second, while a server fails.
