# Acknowledged mail came back once its strikes had run out of room (F70, KJ8)

**Found by** a tester, with `kj8_acknowledged_mail_comes_back`: 690 of 2,000 letters came back after six faults of disks.

**Cause.** Each acknowledgement of an old entry wrote a strike of about 40 bytes, and strikes may take only a fortieth of the disk.

**Fix.** A strike repeats and replaces the one before it, up to 128 bytes. An entry then takes under 2 bytes, so the room holds about a full inbox. The record's form is unchanged.

**Test.** `TestEntriesThatAreFreedOneByOneShareTheirStrikes`.

**Cost.** Such an acknowledgement writes up to 128 bytes more.

**What it leaves.** The cap stands. Several catch-ups with a full inbox of tiny letters each would still push out the oldest strikes, which matters if a disk from before them all comes back.
