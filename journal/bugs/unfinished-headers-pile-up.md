# Unfinished headers take too much memory on a busy machine

**Found** by `TestConnectionsThatDoNothingGiveWay/endless_header`, which failed once in CI with 34 MiB against its 32.
Four copies of it on two cores showed it in 17 of 60 runs, with up to 83 MiB.

**Cause.** The API counts the bytes of unfinished headers, and closes the oldest connections past 256 KiB. But each had
already been parsed, at 20 times its size, and that memory is free only when the connection's goroutine is run. On a busy machine
hundreds were waiting.

**Fix.** The parser gets a connection's first header only once it is whole or too long. The same runs, 200 of them, then held 4 MiB at most.
The old test is unchanged. `TestAFirstHeaderIsGivenOnlyWhole` fails without the fix.

**Tried first.** Closing connections outside the lock left a tail of up to 53 MiB. Taking garbage out of the test's measure made the test weaker, and was dropped.

**Cost.** A first header is copied once. A first line that is not HTTP is refused when the header ends, or after 10 s, and not at once.
A later header on the same connection is parsed as it comes, since a client may have sent part of it early. Only the 256 KiB bound that one.
