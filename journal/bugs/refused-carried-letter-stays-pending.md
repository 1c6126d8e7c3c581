# A carried letter that its destination had refused stayed pending

**Found by** a tester (a model), under load with wrong clocks. 9ca07a8 does not show it.

**How it showed.** A courier brought a letter for a name that had passed on, from a sender with no date. The destination refused it.
With every node linked, the sender still saw `pending` after a minute, with 24 hours left.

**Cause.** A refusal counts once the couriers have had their say, for which `Recall` voids the pouches. It spared them while any
carried letter was pending, and the refused letter was one.

**Fix.** `Recall` remembers which letters were refused, and spares the pouches only for others. Leaving out just the letter in hand
would let two refused letters wait for each other.

**Test.** `TestRefusedLettersOfOnePouchDoNotWaitForEachOther` fails without the fix, and with one that leaves out just the letter in hand. The script `refused_carried_letter_stays_pending.py` plays one letter on real processes.

**Cost.** An entry in memory for each such letter. No format changes.
