# Later mail keeps a full person's letter from couriers (open)

**Found by** a tester, with `later_mail_keeps_a_full_persons_letter_from_couriers`.

**Cause.** Once her node is silent, `tendSidings` brings her letter back under a new number, behind the later one. `Hatch.Plan` ends a pouch at the first letter that has not asked for couriers.

Three fixes were weighed by reading. None was built, for lack of time.

- Her letter passes the plain one. The destination takes nothing below its last number, so the plain one would fail.
- The plain letter goes along. Couriers would then hold mail whose writer never asked for that, and its cancel would need them.
- Her letter comes back before each later one is written. While her node is on, each of those would then take her past her limit, or write her body again.

Giving the plain letter a new number too is the one to try. It is a new rule of mail, so it needs the model first.
