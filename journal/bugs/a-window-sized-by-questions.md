# A far sender's window was sized by its questions

Two senders drained backlogs to one name over links of 250 kbit/s. The near one got 301 kbit/s and the far one 166, which failed `TestABacklogDrainsNearlyAsFastAsTheKeepersCanCopyIt`.
A search of the commits blamed new prices, but they only changed the luck. The shares had been equal because the destination's copies were the bottleneck. Those have since become cheap.

A congested path's window is its rate times twice its least round trip. That was a question's, 84 ms. A full datagram takes over twice as long across four radios, as each relay must hear it out.
So the window stayed at its floor. It now goes by the least round trip of long datagrams, up to three times the other.

| Simulator, ten seeds | The slower sender, kbit/s | Seeds with under 70% of the faster one's |
|---|---|---|
| 13e8b2f | 154 to 173 | 0 |
| Before the fix | 154 to 198 | 6 |
| After, without the bound of three | 211 to 230 | 0 |
| After, with it | 205 to 237 | 0 |

The rule at first held on thin ways too, where it can gain nothing. That made the pinned network seed 228132 late by 0.8 s, so thin ways keep the old window.
**This restores that seed's luck, and does not cure it.** Over 24 other dice it fails 11 times with either window. Its link of 64 kbit/s loses 15%, and a catch-up takes 14 of the 30 s.
It is a case of the known issue about large letters on slow links.

The case for thin ways has since gone. The seed failed 6 dice with it and 6 without.
