# The command of a stopped `inbox --exec` was overtaken

**Found by** a tester (a model): F88, `stopped_exec_leaves_its_command_running`.

**How it showed.** `inbox` was stopped and started again while its command was slow. That command ended after later messages had been handled, so the oldest came last.

**Cause.** The reader's claim ended with `inbox`, and its command did not.

**Fix.** Each command inherits a lock on the node's folder, which `inbox` lifts when the command ends. The next `inbox` waits while it stands. Killing the command was rejected: after SIGKILL nobody is left to kill its children. Letting it inherit the claim itself was rejected too: a server that it starts on purpose would keep the claim for good.

Two mistakes nearby were found by reading. A named reader's claim was a lock of the process, which any later reading of the token file ended. And `inbox --reader FORWARD --ack` skipped all of a forward's mail if the settings had a mistake.

**Test.** `TestTheCommandOfAStoppedInboxIsNotOvertaken` and `TestSkippingForAForwardTakesNothingWhileTheSettingsHaveAMistake`.

**Cost.** A command that hangs holds up the next `inbox`, which says so. The lock is inherited only on Linux.
