# A bad read or a full disk lost bulletins

**Seen** by a tester, on real processes: passing_read_error_loses_a_bulletin, withdrawn_bulletin_returns_on_a_full_disk.

**Cause.** An unread file was taken for empty, and a save needed free room.

**Fix.** It is read again before any save, and has 256 KiB reserved.

**Test.** `TestBulletinsThatCannotBeReadAtAStartAreReadLater`.
