# The command of a stopped `inbox --exec` was overtaken

**Found by** a tester (a model): F88, `stopped_exec_leaves_its_command_running`.

**How it showed.** `inbox` was stopped and started again while its command was slow. That command ended after later messages had been handled, so the oldest came last.

**Cause.** The reader's claim ended with `inbox`, and its command did not.

**Fix.** Each command inherits a lock on the node's certificate, at a place that gives its process id. The next `inbox` waits while the lock stands and that process lives. The first form had no id, and a tester (a model) showed that a background child then held up all mail (`exec_waits_for_ever_for_an_ended_command`). Killing the command was rejected: after SIGKILL nobody is left to kill its children. Letting it inherit the claim itself was rejected too: a server that it starts on purpose would keep the claim for good.

Two mistakes nearby were found by reading. A named reader's claim was a lock of the process, which any later reading of the token file ended. And `inbox --reader FORWARD --ack` skipped all of a forward's mail if the settings had a mistake.

**Test.** `TestTheCommandOfAStoppedInboxIsNotOvertaken` and `TestSkippingForAForwardTakesNothingWhileTheSettingsHaveAMistake`.

**Cost.** A command that hangs holds up the next `inbox`, which says so. The lock is inherited only on Linux.
