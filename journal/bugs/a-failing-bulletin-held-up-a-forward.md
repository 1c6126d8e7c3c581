# A bulletin on which a server failed held up all later ones

**Found by** a tester (a model), with `bulletin_that_gets_500_blocks_all_later_ones`. A webhook failed on one emoji, and never got "leave the shore now".

**Cause.** [The earlier fix](a-refused-bulletin-held-up-a-forward.md) passed a bulletin only after a refusal. A script that crashes answers 500 or 502, or hangs up. A first fix knew only those, and a second tester showed that 504 and a reset still blocked.

**Fix.** Later bulletins pass one on which the server has failed in such a way six times, which takes about 8 s. One failure keeps the order, as does a server that is off or says that it is busy.

**Test.** `TestABulletinOnWhichAServerKeepsFailingIsPassed`.

**Cost.** A server that fails on everything, and recovers just between two requests, gets the later bulletin first.
