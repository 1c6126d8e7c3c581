# KB42: long paths, shared channels and lossy links miss the 30 s

**Found** in earlier rounds (journal/links.md and link-rates-and-ways.md). Figures are from the simulator or modelled wires.

## Waste that is fixed

| Cause | Fix | Test, which failed before |
|---|---|---|
| A cable is at most 40 nepers, so a fast link of 100 ms that lost 0.8 or 0.9 kept all mail (80 of 80 letters, up to 31 s each) beside a sound way of 52. | A ruined link that stays in the circuit counts as 20 nepers weaker where a node has other links: 0 of 80, and up to 18 s. | `TestMailLeavesAFastLongLinkThatLosesMostPackets` |
| A first round trip of over 1 s was always measured again, in case a pause was in it. | A later packet that takes as long rules that out. At a round trip of 6 s a link is up after 16 s and not 24, and at 20 s after 52 and not 72. | `TestALongLinkJoinsWithNoRoundTripToSpare` |
| A link that lost 0.9 came back on one lucky answer, again and again, before it had heard enough packets for a grade. | Once two of three packets have come after a gap of three, it stays out until three in a row have not. Returns of 200 ends: 116, from 253. Seed 2014947 with other dice: 3 of 100 fail, from 14. Without the wait for three it was 6. | `TestOneLuckyAnswerSeldomBringsBackALinkThatLosesMostPackets` |

**Repeats on a shared channel.** After asking first, five nodes on 5.5 kbit/s missed the 30 s on 47 of 150 seeds, where 843aa44 did on 1. The test's three seeds had passed by luck. Nearly all were in the first round, when
landmarks' news was repeated while its answers waited for the channel. News and fetches now wait longer while all of a node's links are slow, and 7 of 150 miss it. Longer waits for mail alone left 42.
Longer waits for elections too made the test's first seed settle too late.

**Tried and undone.** A sound link is given up before it asks whether its friend has restarted, so a friend that cannot dial waits 5 s more. Asking every 1.5 s then too
took search seed 8804, a path of many long hops, from 3 failures in 60 with other dice to none. But it adds dials to every cut. With it the starved hurricane's first seed ended at a
load of 0.57, from 0.46 before the storm, and the backlog's near and far senders got shares of 0.697, where 0.7 is asked. Whether those two were more than chance was not found out.

**Cost.** No change of protocol. A link that loses half may wait a few packets longer to come back. A ruined bridge moves the fields behind it by 20 nepers.

## What is left

wires-that-change.md has later fixes and figures. What it leaves has tests in internal/node/slow_links_known_test.go that are expected to fail.

- **A round trip of seconds.** A cold link needs 2.5 to 3 round trips to join, and a first letter about 3 more, for the fields, the directory and the letter: 19 s at 3 s, 35 s at 6 s, and 72 s at 12 s.
  A later letter takes 1.5 round trips. At 20 s they took 137 s and 54 s, so there is some waste there that was not traced.
- **A shared channel.** Four letters of 60 bytes on 5.5 kbit/s took 13 to 29 s in 48 rounds, and miss the 30 s at 4 kbit/s.
- **40 friends behind 128 kbit/s.** A letter of 4 kB from each puts 380 to 410 kB through the uplink in 24 to 29 s, which is nearly its rate. That is over twice the bodies' bytes. A cold start takes 34 to 45 s. Nothing was changed.
- **A radio that falls back** while mail is on it has its buffer filled by resends in the 0.4 s before it is given up. At 2 to 2.4 kbit/s and 27 s of buffer, mail then waited up to 100 s.
- A link that loses 0.6 to 0.7 is not ruined, and may stay in use. Letters of 20 kB took up to 14 s there.
