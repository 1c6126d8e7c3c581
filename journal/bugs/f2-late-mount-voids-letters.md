# F2: one boot without the data disk voided the letters on it

**Found by** a tester, with `late_mount_voids_accepted_mail.py`.

**Cause.** A catch-up voided all that it did not list, also what it had never seen.

**Fix.** A term records how far it saw, as for [F1](f1-catch-up-voids-unseen-mail.md).

**Test.** `TestLettersOnADiskThatWasMountedLateAreSent`.
