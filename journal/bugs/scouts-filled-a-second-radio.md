# Scouts from a radio with no airtime filled a second radio

**Found by** a tester (a model), on real processes: `scouts_use_up_the_second_radio` (Y1-1) and `letter_stalls_though_a_second_radio_is_free` (Y1-5). The second radio sent for minutes after a letter had arrived. At 2,400 bit/s, 12 kB had not arrived after 4 minutes.

**Cause.** [An earlier fix](a-used-up-radio-held-mail-beside-a-wire.md). A body that waits for airtime sends a scout every 6 s, since a way round may open at any time, and it cannot know that one has arrived. A slow link that led uphill took them all, and new pieces waited behind the doubles.

**Fix.** A link that needs 0.1 s for a body's scout, or has a limit on airtime, takes the same one once in 10 minutes. One that is routed afresh before it has crossed does not count. These scouts also keep their body's deadline.

**Wrong guess.** Scouts were first told apart by their hops too. The second radio then sent for up to 28 of the next 130 s, against 1 to 10 now.

**Cost.** A scout that is lost beyond such a link is not replaced for 10 minutes. A slow link takes at most 1,024 bodies' scouts in that time.

**Test:** `TestALetterCrossesASlowWayRoundAUsedUpRadioOnce`. All 16 cases failed before.

## The last pieces had no turn

The second script then failed now and then, after 120 to 210 s. A link takes four scouts at a time, and every pass offered the waiting bodies in one order. So the first ones took those places every 6 s, also after their scouts had arrived, and the last waited for airtime.
Bodies now scout in rounds: one that has had its turn waits while others still find no room.

It hung on the letter's length. On real processes, 3c102458 stalled in 0 of 8 runs at the script's length, and in 5 of 22 at others. 43fd681f stalled in 9 of 30 at the script's. With rounds, 36 runs of both kinds took at most 50 s.
**Wrong guess:** that the fuller frames of half-duplex radios were the cause. They only moved which lengths stall.

**Test:** `TestEveryPieceBehindAUsedUpRadioGetsItsTurnToGoRound`. 4 of its 60 lengths failed before.
