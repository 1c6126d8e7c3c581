# A bulletin in Latin-1 was shown to nobody

**Seen** by a tester, on real processes: bulletin_in_latin_1_is_shown_to_nobody (F95).

**Cause.** The page and the phones showed a body only if all of it was UTF-8.

**Fix.** They show a replacement character for other bytes.

**Wrong guess.** The first fix refused such bulletins. But 9ca07a8's API takes any bytes, and its nodes still send them.

**Test.** `TestABulletinThatIsNotUTF8ShowsItsWords`, `TestABulletinNeedNotBeUTF8`.
