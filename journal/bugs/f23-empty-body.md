# F23: `inbox --exec` ran its command with an empty or cut body

**Found by** the tester `clients`, with `exec_is_given_an_empty_body`.

**Cause.** The command started first, and a goroutine then filled its pipe. If `inbox` died in between, the command read a clean end of file.

**Fix.** The input is written to a file in memory before the command starts. Its standard input is now a file and not a pipe.

**Same kind.** examples/curl/read.sh replaced bytes that are not UTF-8, and then freed the message. It now also prints such a body in base64.

**Tests.** `TestAHandlerHasTheWholeMessageThoughItsParentDies` got 65,536 bytes without the fix. `TestCurlExamples` has the other case.
