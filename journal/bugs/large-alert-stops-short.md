# A large alert did not reach the end of its list

**Found by** its author, while moving alerts into the mail log.

**How it showed.** With 64 KiB for 1,000 names that were off, the last name was never looked for. So it was with 2 KB for 25,000.

**Cause.** Each letter stored the body again. Those for names that were off filled the alerts' 48 MB of the outbox, and stayed until the deadline.

**Fix.** A letter of an alert stores only the body's size, and takes the body from any alert with its key, which stands for the body too.

**Tests.** `TestLargeBodiesForNamesThatAreOffHoldUpNoOtherName`, `TestTheLettersOfAnAlertShareItsBodyAcrossTrimsAndRestarts`.

**Cost.** If no friend had room for the alert's own records and the disk is lost, its letters are lost with it, where those with a copy went on. Its sender is told, and can [start it again](cb3-lost-alert-cannot-restart.md).
