# A link is slow to come back, or to move to a spare address (open)

**Found by** a tester (a model): `short_fade_silences_a_radio_with_airtime_in_hand` and `failover_waits_for_the_session_to_die`. Both hold on 9ca07a8. The fixes of F114 and F117 caused them, and stay, since those bugs stopped links for good or kept them on a bad address.

**How it showed.** At 1% airtime a radio was back 39 to 54 s after a fade, in place of 2 s. A second cut of a link with a spare WebSocket cost 10 to 14 s, in place of 0.6.

**Cause,** by reading. A fade uses up the four quick dials of `affordsDial` at both ends. In link/trial.go a dead address keeps most of its score, so the session ends before a spare wins.

**Fix.** None has been tried.
