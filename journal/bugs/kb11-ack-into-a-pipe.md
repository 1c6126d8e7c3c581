# KB11: `inbox --ack | PROGRAM` frees a message once it has been read

**Known** from the guide: a program that reads a message from the pipe and then dies has lost it.

**Why it stays.** In one history the program reads the line, saves it and exits. In the other it reads the line and crashes. The writer sees the same in both: an empty pipe, whose reader has gone. Keeping the message in the first would hand it out again for good, and `--ack | head -1` could never free anything. `--exec` has the program's exit status, and loses nothing.

**Test.** `TestLimitPipeFreesTheOneMessageThatWasReadHoweverItsReaderEnds` pins it as a limit. (KL32)
