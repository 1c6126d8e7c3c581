# RD1: after a very large alert, a home that had run before was still found late

- **Found by** a tester, with `rd1_home_that_returns_is_no_arrival.py`: 40,000 names behind 32 kbit/s, and homes waited 84 to 178 s. (B6, T4) The earlier fix's test had only homes that had never been listed.

| Cause | Fix | Test, which failed before |
|---|---|---|
| A landmark noted no node that was among its last 33 arrivals, however long ago that was. | That holds for 10 s at most, which is less than it takes to be struck off. | `TestAHomeThatHasRunBeforeIsFoundAmongTensOfThousands` |
| A town with its own landmarks returns with no new line on their pages. | The nodes of a page that comes back in reach are arrivals. In the simulator such a town took 98 s, and now 6 to 10. | `TestATownThatWasCutOffIsFoundAmongTensOfThousands` |

- **Cost.** No change of protocol. A landmark reads each page that returns. It remembers about a thousand arrivals, which take a sender about 30 s to hear. So after a larger heal some homes are still left to the polls.
