# A forward sent a withdrawn bulletin (X2-6)

**Found by** a tester (a model), on real processes: forward_sends_a_withdrawn_bulletin. It left 8 s after its end.

**Cause.** Since [an earlier fix](a-refused-bulletin-held-up-a-forward.md), a forward went on after a refusal with the list that it had read before that try.

**Fix.** It reads the board before every request, and passes those that were refused in this turn.

**Test.** `TestABulletinThatEndsDuringARefusalIsNotSent`. The script's server now answers 503 at first. Otherwise the second bulletin leaves right after the first refusal, before the script can withdraw it. The changed script still fails without the fix.
