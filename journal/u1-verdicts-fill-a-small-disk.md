# U1: a sender's full friend fills a small disk at the destination, for good

**How it showed.** s has one friend, which keeps `copies_mib = 1`. d has a disk of 4 MiB, and reads and acknowledges everything. After about 98,000 short letters
of s, or 63,000 keyed ones, d takes no mail from anybody and gives 507, with an empty inbox. That lasts after the friend has room again and d is restarted. (O3, K10, T4)

**Cause.** Since Y9's fix, a destination may forget a verdict only once the sender's outcome has a copy (outbox/outcome.go, `oldest`). So it keeps up to 100,000 for each
such sender, whatever the size of its own disk. And verdicts are forgotten only by a new record, for which `hasRoom` (inbox/receive.go) then finds no room.
`mayRefuse` has an exception for that, and a letter has none.

**Test.** `TestASendersFullFriendDoesNotFillTheDestinationsDisk`. The bug is open.
