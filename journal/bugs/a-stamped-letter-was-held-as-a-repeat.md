# A letter with a fresh stamp was held as a possible repeat

**Found by** a tester, on real processes. An office forgot its first outcome while such a letter waited. A half-open clinic then got neither it nor any later mail, and a cancel made it `unknown`.

**Cause.** A node that still had every key stored no proof of a first try, as needless.

**Fix.** It always stores one if the key allows it. A key with no stamp is held as before: an image believes that it has every key too.

**Test.** `TestAStampedLetterStaysAFirstTryWhenItsSenderBeginsToForget`.

**Cost.** None, as the mark is now in the byte that begins the tag. With a byte of its own, `TestLargeLettersAreOnTimeInSomeSlowNetworks` had 28 late dice of 64 in place of 19, where it allows 22.
