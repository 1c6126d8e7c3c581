# CA9: a freed message joins a torn line

**How it showed.** Found by the tester t2-clients, on real processes. `inbox --json --ack >> FILE` met a full disk, and was run again. The first message was no line of JSON.

**Cause.** Nothing ended the torn line.

**Fix.** Output to a file that does not end in a line break begins with one. Cutting the line off was turned down, as the file may have other writers, and a kill leaves no chance for it.

**Cost.** None. It needs Linux, and a file that the user can read.

**Test.** `TestAMessageJoinsNoTornLine`.
