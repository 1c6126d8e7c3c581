# A link is slow to come back, or to move to a spare address

**Found by** a tester (a model): `short_fade_silences_a_radio_with_airtime_in_hand` and `failover_waits_for_the_session_to_die`. Both hold on 9ca07a8. The fixes of F114 and F117 caused them.

**How it showed.** At 1% airtime a radio was back 39 to 60 s after a fade, in place of 2 s. A second cut of a link with a spare WebSocket cost 10 to 14 s, in place of 0.6. With a spare radio of 1,200 bit/s, a text took 30 to 36 s.

**Causes.**

- A fade used up the four quick dials of `affordsDial` at both ends, and the next came over a minute later.
- In link/trial.go a dead address kept most of its score, so the session ended before a spare won.
- On a long wire the first sounding and the first dial left together. The dial's new session then sent whole tables over the radio.

**Fix.**

- Unanswered dials share half of the airtime that comes back. They take less only while a working link on that radio runs short.
- If the address in use has given no answer and no echo since its silence began, one echo of another wins.
- A silence leads to no dial until the first soundings have had time for their echoes.

**Measured** on real processes. After fades of 12, 25, 40 and 90 s, the text came in 18, 5, 10 and 7 s. A second cut cost 0.6 s. With the spare radio, the text took 16, 17 and 22 s.

**Tests:** `TestARadioWithAirtimeInHandIsSoonBackAfterAFade`, `TestEveryCutMovesALinkToItsSpareAtOnce`.

**Cost.** Beside an absent friend, an allowance that is over a quarter used comes back half as fast. A fade still costs more than on 9ca07a8, which spent all of its airtime on dials.

**Wrong guess:** that the score also caused the radio's case. With that mended, it still took 36.5 s. A trace of the frames showed the dial.
