# KB37: one thin bridge stayed full while its twin idled, and a price made mail bounce

**Found** by the survey (seed 90 at 100 nodes), and by the throng's test. All figures are from the simulator.

| Cause | Fix | Test, which failed before |
|---|---|---|
| A node skipped its priced circuit if that had the same total conductance as the plain one. From about 33 nepers a cable's series part is below the last bit of that total, so no price on such a link moved any voltage. | It compares the links. | `TestAPriceTurnsATownFromALongBridgeToItsTwin` |
| Length and price were cut to 40 nepers together, and a link of 10 kbit/s has those without a price. | A price may add up to 20 beyond that. | The same |
| A sag holds 28 nepers, and a price rose to 30. The rest passed for a real fall, so the town counted down while a letter went from leaf to leaf until it was given up. | A price counts up to 24. | `TestNoLetterIsHeldUpBesideAThrong` |

Seed 90 went from 236 violations to 141 with the first two, and drained in 98 s and not 232. Beside the throng the slowest letter took 1.8 to 2.3 s on eight seeds. With a cap of 27 it took 1.8 s, and with 24 it takes 0.9 s.

**Wrong guesses.** The length's cap alone was blamed. Lifting it changed nothing, and a print of the voltages showed no sag at all. The bounce was put down to leaves that prop their gateway up,
but it began just as the price passed 28.

**Cost.** Thin links' prices are now told, so the survey's control traffic rose by 6 to 9%. No change of protocol.

**Tried, and not kept.** A link whose limit refuses mail was priced as if 8 s were queued. Survey 43032 had 675 needless refusals and not 919, but of 150 seeds from 88000 at 60 nodes, 17 failed and not 15.

**Left.** A price cannot turn mail onto a way that is over 24 nepers longer, such as the other side of a ring (43039).
