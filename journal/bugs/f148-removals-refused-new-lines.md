# Many removals made a page drop what was read (F148)

**Found by** a tester. After 1,024 removed conversations a person's sends got 500, and mail that she read was gone.

**Cause.** The tables refused any new name once they had their tombstones, though a line never gets one of its own. The book took that for a full disk.

**Fix.** Such a table refuses further removals instead. A person must erase all after 2,048.

**Test.** `TestATableWithNoBoundRefusesOnlyDeletionsForItsTombstones`, and `page_drops_read_mail_after_many_removed_conversations`.
