# A forward went on warning of a person who had been added

- **Found by** a tester. The forward was set before `person add`. Its warning stayed for some seconds, and the command for a refused message then skipped one that no server had seen.
- **Cause.** The forward sat out its pause of up to 20 s. Only a skip ended that early.
- **Fix.** It looks twice a second for the person too, and the warning ends with the pause.
- **Left.** The command takes the forward's next message whenever it is run, and prints it. That is also the only way past a server that hangs on one.
- **Test.** `TestAForwardsWarningEndsOnceItsPersonIsAdded`. **Cost:** two look-ups a second in memory, while the person is missing.
