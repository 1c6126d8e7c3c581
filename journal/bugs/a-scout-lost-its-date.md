# A scout lost its packet's date

All figures are from the simulator.

- **Seen.** From 352bffa, survey seed 88013 had seven wrong ages, up to 9.4 s too low. That commit only changed the timing.
- **Cause.** A scout is a copy of some of a packet's fields, and [the date](../dates.md) was not among them. If an answer's scout came first, the sender read its destination's clock by the rule for ways through 891f273. Later ages then left out as much as the question had waited. That befell 4 of 4,454 readings.
- **Wrong guesses.** A link that did not yet know its friend's clock, and a packet with no room for a date. Neither occurred in four failing runs.
- **Fix.** A scout has the date, for 4 bytes. The seed and `TestAScoutHasItsPacketsDate` test that.
- **Elsewhere.** Twins and kept signals already had it. An escorted signal has none, but gives no clock.

| Runs with a wrong age | Before | After |
|---|---|---|
| 88013 with 12 dice (`Seed += d<<40`) | 4 | 0, and all 60,067 readings were dated |
| Shared media, 60 nodes, seeds 830001 to 830020 | 5 | 2 |

**Left.** In 830001 and 830004 every reading is dated, and the first wrong age is just over 1 s too high, so they have another cause.
Dice 2 of 88013 fails before and after for lateness: thousands of letters are still open at their deadline of an hour. That was not traced. Dice 9 had one late letter, and may now pass by luck.
