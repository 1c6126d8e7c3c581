# One reader made a full shelter's waiting mail expire (F121)

**Seen** on real processes: 300 guests held 64 MiB, and 681 photos waited. One guest emptied her inbox. In 80 s, 24 to 27 photos expired with a day left, and urgent letters got 429. An outage of 25 s did the same to mail that had asked for couriers.

**Cause.** Word of room reserves nothing, and a letter that has come back from a siding cannot step aside again. Yet one answer brought back a portion for every person, as did silence.

**Fix.** One portion is back at a time for all of a node's people, who take turns. So a sender overdraws that node by under 200 KiB.
That alone was not enough. Past 80 MiB, a guest who had read got three photos, of which her node took one. So word of one person's room now brings back only 32 KiB, or one larger letter, and her node always takes that much past her least share.

**Measured** on real processes, once for each case of `one_reader_expires_a_full_shelters_waiting_mail`: no photo expired, and both urgent letters were delivered. `internal/node/full_shelter_test.go` has these and the overdrawn shelter in the simulator. The rules of order are unchanged, and `sidingmodel` already lets any letter come back at any time.

**Not chosen** (reasoned). Reserving room at the destination would also bound many senders together, but needs state and a timer for each. Taking all that has left would only move the limit to the whole inbox.

**Cost.** While anyone at a node is full, a person's waiting photos go one for each round of asking, and not three.

**Left.** A burst of new mail, many senders at once, or couriers can still pass 80 MiB, and letters that have left then fail early.

## The outbox blamed earlier mail

A letter that comes back gets a new number, so later mail is ahead of it. If that has not asked for couriers, no pouch can hold her letter, and `voltmesh outbox` said that earlier mail must go first. It said so too while the letter only waited for room. It now names later mail, or nothing.
The wait itself is true, and stays. To pass the later letter would fail it, since one with no key cannot get a new number within a term.
