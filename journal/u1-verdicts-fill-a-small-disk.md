# U1: a sender's full friend fills a small disk at the destination, for good

**How it showed.** s has one friend, which keeps `copies_mib = 1`. d has a disk of 4 MiB, and reads and acknowledges everything. After about 98,000 short letters
of s, or 63,000 keyed ones, d takes no mail from anybody and gives 507, with an empty inbox. That lasts after the friend has room again and d is restarted. (O3, K10, T4)

**Cause.** Since Y9's fix, a destination may forget a verdict only once the sender's outcome has a copy (outbox/outcome.go, `oldest`). So it keeps up to 100,000 for each
such sender, whatever the size of its own disk. And verdicts are forgotten only by a new record, for which `hasRoom` (inbox/receive.go) then finds no room.
`mayRefuse` had an exception for that, and a letter had none.

**Fix, in part.** A letter that lets more be forgotten than it takes may use the reserve, as a refusal may. So the destination heals with the sender's next letter once the friend has room.
No verdict is forgotten sooner, and neither the format nor the protocol changes. `TestADestinationFullOfVerdictsTakesMailOnceTheyAreSettled` fails without it.

**Still open.** While the friend stays full, the verdicts still fill the disk and stop everybody's mail: `TestASendersFullFriendDoesNotFillTheDestinationsDisk`.
Forgetting them would bring back Y9. A limit for each sender by the size of the disk would spare the others, but stop that sender sooner, and was not tried.
