# U1: a sender's full friend fills a small disk at the destination, for good

**How it showed.** s has one friend, which keeps `copies_mib = 1`. d has a disk of 4 MiB, and reads and acknowledges everything. After about 98,000 short letters
of s, or 63,000 keyed ones, d takes no mail from anybody and gives 507, with an empty inbox. That lasts after the friend has room again and d is restarted. (O3, K10, T4)

**Cause.** Since Y9's fix, a destination may forget a verdict only once the sender's outcome has a copy (outbox/outcome.go, `oldest`). So it keeps up to 100,000 for each
such sender, whatever the size of its own disk. And verdicts are forgotten only by a new record, for which `hasRoom` (inbox/receive.go) then finds no room.
`mayRefuse` had an exception for that, and a letter had none.

**First fix.** A letter that lets more be forgotten than it takes may use the reserve, as a refusal may. That healed the destination only once the friend had room.

**Fix.** The destination's answers say when it is crowded: the verdicts that senders still want take an eighth of its disk, or more than is free. A sender then names as settled every
outcome that it has confirmed, copied or not. That needs no friend, and also covers a sender whose friends cannot write, which held verdicts back at 843aa44 too.

**Cost.** One report of 2 bytes in a crowded node's answers, which 843aa44 skips. If such a sender then loses its disk, a letter whose outcome had no copy is `unknown`, where it came back
as `delivered`. Nobody had room to remember it. A sender on 843aa44 does not hear the request, but it holds verdicts back only while its friends cannot write.

**Not built.** Verdicts packed to a byte or two each would lose nothing, but only move the limit.

**Test.** `TestASendersFriendsDoNotFillTheDestinationsDisk`. It replaces the test of the first fix, whose disk no longer fills.
