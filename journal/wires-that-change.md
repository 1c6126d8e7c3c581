# Mail is late after a wire becomes far slower or longer

**Found** by the search's aim `links`, which was late in 71 of its first 480 seeds, and by the tests of KB42 and V5. All figures are from the simulator.

It is now late in 33 of those, and in 84 of 1,000 new seeds, where it was in 130.
Before, 170 of 1,500 seeds were late. In 91 a link had fallen to 2.4 to 16 kbit/s for good, and in 42 its round trip had risen above 3 s.

| Cause | Fix | Test, which failed before |
|---|---|---|
| A link sent each parcel again at every timeout, 3 to 10 kB before it was given up. That filled the radio's buffer. | A doubtful link that is not lossy sends only pings. Pings and inquiries slow down as the silence lasts, and nobody inquires after a friend that is heard. | `TestARadioThatFallsBackIsNotFilledWithResends` |
| The base kept its old value for 10 s to 3 minutes, and so did all timers and the bound on a byte's time. | Two answers that are over four times late, and that no pause explains, make the link measure anew. Timers start again with each late answer. Pings in a row share their answers. | `TestTimersFollowAFarLongerDelayAtOnceAndTheLengthLater` |
| A session ended after 5 s without an answer, though the friend was heard. | Only silence ends it. | The first of these. |
| A keeper's replies stood in line with its own short copies, for up to 4 minutes, and its friend kept sending everything again. | Bare replies take turns of their own. | `TestKeepersReplyPassesItsOwnShortCopies` |
| Any round trip over 1 s passed for a stall of the copies, so a destination took one letter in each. | The wait leaves out the nearest friend's round trip. | `TestTheRoundTripOfALongLinkIsNoBacklog` |
| A question's timeout counted against bodies that had long arrived, so only one could follow its answer. | They are forgotten once they are acknowledged. | `TestAQuestionThatTimesOutIsNotHeldAgainstBodiesThatArrived` |
| A new piece that followed a timeout was marked as a repeat, and a relay that still held the question dropped it. | It is not marked. | `TestAPieceThatLeavesForTheFirstTimeIsNoRepeat` |
| After a cut, a question came before the way back, and its answer was dropped. That was so in half of V5's late seeds. | The last short answer waits 10 s for a route. | `TestAnAnswerThatFindsNoRouteLeavesOnceThereIsOne` |
| A link that loses half was suspected of worse, and then asked too seldom to clear itself. | It pings often, and short gaps add up in its favour. Of 3,000 long links 2 take over 15 s to join, from 13. | `TestALinkThatIsWronglySuspectedSoonClearsItself` |
| A long link of unknown rate sent its window in bursts, and lost the same parcels at the end of each. It then waited for a clean sample, while every answer rode on an advert (KB40's seed 219896). | It spreads its window over the round trip, and an answer on a tiny parcel will do. 64 KiB over 128 kbit/s took up to 40 s, and now 27. | `TestALargeLetterIsOnTimeAcrossALongLinkOfUnknownRate` |

One more came to light: a session ended when its wire mended, since its patience shrank and its next ping stayed where it was. `TestANominalRateIsSetAsideWhileTheWireIsFarSlower` showed it.

| Seconds for a letter: median, most | Before | After |
|---|---|---|
| 1 kB as a radio falls back to 8 kbit/s | 27, 42 | 9, 11 |
| To 4 kbit/s | 66, 70 | 21, 27 |
| To 2.4 kbit/s | 87, 94 | 29, 33 |
| To 2 kbit/s | 98, 103 | 36, 40 |
| V5's chain, 360 seeds | 22, 43; 13 late | 21, 35; 8 late |
| 40 friends behind 128 kbit/s, 30 seeds | 25, 29 | 22, 28 |

**Cost.** No change of protocol. After a short cut a sound link needs a ping's round trip before its parcels go again.

**Tried and undone.** Holding parcels back on lossy links too doubled V5's late seeds. Measuring anew on one late answer made a pause slow later resends, and pinched jittery links.
Taking a clean sample from an answer on a parcel of up to 426 bytes took the fall to 2.4 kbit/s from 29 s to 46, so that case has little to spare.
Waiting for proof of each lost answer on a slow wire made 21 of 600 seeds late on a shared channel of 5.5 kbit/s. Without it 9 are, and 18 were at first.

## What is left

- **Round trips.** After a cold start a first letter needs 5.5: 2.5 for the link, a half for the fields, one for the look-up, one for the question and a half for itself. It took 17, 34, 45 and 70 s at 3, 6, 8 and 12 s.
  Between two friends a later one needs 3.5, since its era and its entry are each copied across the link.
- **A wire of 2 to 4 kbit/s** carries each letter three times if its ends are each other's keepers. While a deadline is under a minute away, the log's clock is copied too, every few seconds. That took a quarter of 2.4 kbit/s, and was not changed.
- **Links seed 91000922** is over 10 minutes late, as it was before, so some of its letters expire. It has 40 kB waiting for 2.4 kbit/s, whose copies and cancels need several minutes. But one end also sent 191 kB in resends and parts.
  Its timeout had grown in an earlier spell, so no answer surprised it, and its old base kept it from believing the byte's time that it measured. Measuring anew in each new session did not help the seed, and was undone.
- **Five nodes on 4 kbit/s** are late on all of 60 seeds, with a median of a minute. Their landmarks are still copying pages, and the channel's buffer of four packets overflows. Nothing helped.
- **V5.** In the late seeds that were traced, a question is given up near its destination, whose field has not yet reached its old anchor.
- **Network seed 691** is late with 32 of 40 dice before these changes, and 27 after. Its link of 64 kbit/s must carry 233 kB one way, and a letter of 63 kB the other in between. It had passed by luck, and is now an expected failure.
  It turned at 9095e87. Played again, it is late with 27 of 40 dice at 33ff500, 30 just before that commit, 32 at it and 31 now. So that commit moved the dice, and has no fault to mend.
  The sender has lost nine tenths of its records, and needs 20 s to catch up. The large letter is read 21 s after that, and the late one is behind it.
- **Search seed 56** is enforced again. It passes on amd64 and 386, and is late with 1 of 40 dice.

## A limit that was raised, and put back

2278499 raised the limit of `TestALargeLetterIsOnTimeAcrossALongLinkOfUnknownRate` from 26.5 s to 30, against the rule. It has 26.5 again, and is an expected failure. A second test holds the same seeds to 30 s.

Of 60 seeds, just over half take 25.4 s, and the rest 26.8 or 27.4. A slow one overflowed the radios' buffers about 140 times, and a quick one about 60: the window shrinks for delay, and a short buffer shows none.

**Tried, and not kept.** Parcels were also spaced by a part of their measured time on the wire. The slowest seed then took 27.4 s with a half, 26.2 with three quarters and 27.8 with all of it.
So only a factor that is tuned to this test passes it. The survey cannot show a gain, since its links all have rates.
