# C4: `inbox --ack` freed mail that went nowhere

**Found by** the tester of the clients: with its output closed, or on a TCP socket that nobody read, it freed 20 of 20 messages. So did the Go example.

**Cause.** Go opens /dev/null in place of a closed output. On TCP, an empty queue says only that the other kernel has the bytes.

**Fix.** It refuses /dev/null that is open for reading too, as Go's is, and any socket that is not local. The example refuses /dev/null.

**Cost.** Python's `subprocess.DEVNULL` cannot be told from a closed output, so a program that throws mail away with that must open /dev/null for writing only.

**Test.** `TestNothingIsAcknowledgedIntoAnOutputThatNobodyReads`.

The same tester's C5 (the curl example) is in f23-empty-body.md, and C11 (a proxy's error) in f27-refused-and-arrived.md.
