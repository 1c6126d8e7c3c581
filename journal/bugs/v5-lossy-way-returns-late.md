# Mail can be late when many poor links return from a long cut (V5)

**How it showed.** On real processes and busy processors, ways of 12 hops with 49% loss on each link were cut for 2 minutes. Letters then took 26 to 50 s, and 5 of 10 missed the 30 s.
At 843aa44 they took 12 to 34 s, and 1 of 5 missed it. After a cut of only 3 s, 2 of 5 missed it too. So such a way has little time to spare, however it was cut.

| Cause | Fix | Simulator, 60 seeds |
|---|---|---|
| A long cut spends the budget of F46, so a lossy link dials and pings seldom. The last link of a way was up after 9 to 17 s, where it had been 3 to 4 s. | A friend that is heard after 4 s of silence brings the budget back, at most once in 75 s. A jammed wire is never silent. | With nothing in flight at the cut, the median went from 27 s to 21, and the slowest from 40 to 28. |
| A body that was in flight at the cut counted as one that the way cannot carry. So an answered question let only one datagram go, and a new letter waited a third round trip. | A way that was gone is forgiven those losses. | With a letter in flight, the median went from 27 s or more to 21. |

**Tests.** `TestALongLossyWayUsuallyWastesNoTimeAfterALongCut` and `TestAfterACutAnAnswerToAQuestionOpensTheWindow` failed before.

**Wrong guess.** The first test of this had failed as expected only because one seed's way was never quiet. It no longer asks for that.

**Tried and undone.** A lost question counted as a cut too. That did little here, and an answered twin then ended the search round a faulty relay.

**Cost.** A link that is out of the circuit may spend 120 bytes a second in the long run, and not 80.

**Left.** About one seed in ten is still late, by up to 13 s: the links and fields need 6 to 10 s, and the question and the letter 1.5 round trips of 8 s or more.
`TestALongLossyWayCarriesMailSoonAfterALongCut` is still expected to fail. It was not run again on real processes.

wires-that-change.md has two more causes. With those fixed, 8 of 360 seeds are late, by up to 5 s.

## A question that outruns its name's field (KA55)

In both late seeds of 300, the first question got no further than two hops short of its destination. The sender then waited for its old timeout of 10 s, twice.
That the field was missing there is a guess from the packets' ways.

**Tried and not kept.** Until a name answers after a cut, `Path.Due` repeats a question after at most 4 s, unless the way is thin. Of 500 fresh seeds, 7 were late without that, by up to 5.6 s, and 1 with it, by 0.4 s.
But survey seed 830004 then ends loud (KA60), which fails `TestAgesAreRightOnSharedMedia`. An unrelated change of timing did the same to that seed, so it may be chance. It was not traced.
