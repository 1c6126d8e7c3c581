# Later mail keeps a full person's letter from couriers (open)

**Found by** a tester, with `later_mail_keeps_a_full_persons_letter_from_couriers`.

**Cause.** Once her node is silent, `tendSidings` brings her letter back under a new number, behind the later one. `Hatch.Plan` ends a pouch at the first letter that has not asked for couriers.

Three fixes were weighed by reading.

- Her letter passes the plain one. The destination takes nothing below its last number, so the plain one would fail.
- The plain letter goes along. Couriers would then hold mail whose writer never asked for that, and its cancel would need them.
- Her letter comes back before each later one is written. While her node is on, each of those would then take her past her limit, or write her body again.

A fourth was built, and not kept: the plain letters get new numbers too, behind hers, unless one has left. These runs are from the simulator.

| Version | Result |
|---|---|
| They move as letters from a siding do | A courier has her letter in time. But a letter with no key gets a new id, so its writer never sees `delivered`. |
| Each gets a `MovedTag` too | The ids stay. After a restart or a lost disk, both letters arrive twice: `Tag.FirstNumber` accepts only a move into a later term, so the first records are replayed too. |
| That accepts any higher number | It holds with no fault, a restart and a lost disk, and with the disk lost at 16 moments just after two letters of 60 kB have moved. |

The last is the one to finish. It makes a wrong order possible where there is now only a wait, and `sidingmodel` has no couriers yet. These are open:

- Large letters move in separate batches. If only the first batch survives, the second letter is ahead of the first.
- An image from before the move has the letter under its old number, with no tag.
- Her letters come back one at a time, and each would have all the later ones written again.
- It cannot help once a later letter has left.
