# One dead file closed a node's mail for good

- **Found by** a tester, who had reads and writes of one segment of a friend's log give EIO. [The fix for passing errors](a-passing-read-error-lost-mail.md) had made it worse.
- **Cause.** An opening syncs the last segment of each log, and took that failure for one of the whole disk.
- **Fix.** It ignores the failure of an unreadable segment that shows no record past its head. The write of `heads` still tries the disk.
- **Test.** `TestOneDeadFileClosesNoStore`.
