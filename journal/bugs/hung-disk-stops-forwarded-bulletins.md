# A hung disk stopped forwarded bulletins

**Found by** a tester (a model): F111, `hung_disk_stops_forwarded_bulletins`.

**How it showed.** A pager got the first bulletin after the disk hung, and no later one.

**Cause.** The loop that sends bulletins saved its cursor with no time limit.

**Fix.** It reads and saves through `folder.Small`, for 2 s at most. A failed save no longer delays the next bulletin.

**Test.** `TestAHungDiskStopsNoForwardedBulletin`.
