# An age says when it may be wrong

Figures are from the simulator.

**The problem.** Three known issues and four seeds gave a wrong age as a fact. Each earlier fix had timed one more kind of gap, and left another.
A node that was off with no date and no friend cannot know how long that took, so no such fix can end the class.

**The rule.** Each part of an age is exact, `at_least` or `estimated`, and the age has the worst of its parts. The numbers are the same as before.

| Part | Exact if | Otherwise |
|---|---|---|
| The wait at either end | One boot counted it, or friends' clocks bound it to within 1 s and 5% | `at_least` if the bounds allow no less, or no date has moved the log's clock |
| The way | The round trip bounds it to within 1 s | `at_least` if it is the lower bound |
| A courier, an earlier release, a piece with no stamp | Never | |
| A bulletin | It is counted all the way, no link took over 1 s, and no lost call can have had its key | `at_least` if nothing is guessed |

| Option | Verdict |
|---|---|
| Every age means "at least" | A first guess, since all six failing ages that had been measured were too low. But a clock that is set ahead overstates one, and so did seed 601200244. |
| One flag, with only lower bounds | An age would leave out a night's blackout though every date was right, and the waits that links have timed. |
| **Two words, and the best guess** | Chosen. |
| A field in each request | It takes 3 bytes, and a full piece has no room for it. A sender would need it on every letter, to tell it from an earlier release. |
| **A spare bit in the tail, and the lowest two bits of the age** | Chosen. It takes no byte, and earlier releases read an age that is at most 3 ms out. |
| Believe earlier releases | They have the same wrong ages, and do not say when. So all their mail is `estimated` until they are upgraded. |
| Have couriers rate their part | Not built. It needs a field in offers and in stored pouches, and couriers are for outages, where most of it would be a guess anyway. |

An inbox entry takes one more byte, on disk and in its copies, unless it has a trailer of 32 bytes or more. Its default must be `estimated`, for the entries of earlier releases.

## Seed 601200244

One link took 4.6 s one way and 25 ms the other. Its end restarted, so the new session knew only the round trip, and took half of that for each way.
The answer that gave the destination's clock then seemed 2.3 s younger than it was, and the letter 2.3 s older. No message can tell which way is the slow one, so such an age is now an estimate.

## How often

| Traffic | `at_least` | `estimated` |
|---|---|---|
| 20 short letters over three links of each of 128, 64, 32 and 9.6 kbit/s | 0 | 0 |
| The same at 4.8 kbit/s | 0 | 1 |
| At 2.4 and 1.2 kbit/s | 1 of 40 | 39 of 40 |
| 150 seeds of the search's aim `mail`, with 12,368 letters | 0.1% | 3.7% |
| `network`, 6,045 | 1.1% | 5.7% |
| `links`, 7,193 | 2.8% | 10% |
| `couriers`, 5,694 | 0.3% | 12% |

On the slowest radios a round trip takes seconds, so the ends cannot vouch for one second. A bound that grew with the age would clear those letters once they are a minute old, but each would have to carry its bound.

## The judges

The search's judge used to allow any age to be out by a clock's jump, unless a friend had stayed on. Now an age with no word may be out by only 1 s and 5% for each end that restarted with a wrong clock.
It no longer asks whether a friend should have corrected an age that says so. Tests of whole nodes still demand an exact age where a friend stayed on.
