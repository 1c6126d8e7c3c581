# A link goes by the rate that it measures

**The problem.** Three scripts showed [uplinks that were misjudged](bugs/f174-a-misjudged-uplink.md), and about 7% of the search's `links` seeds were late (KU12). An earlier study put half of those down to a wire that is far slower than its ends believe.
All of those measures went by how late an answer was, which cannot tell a slow wire from a longer delay or from another program's queue. Figures are simulated.

**The rule.** A rate comes from how far packets are spread that went in together. A delay or a foreign queue moves them all alike.

| Part | File | Without it |
|---|---|---|
| The uplink's rate keeps the shared window open. | `uplinkrate.go` | A photo beside an upload takes over 3 minutes. |
| A link under 32 kbit/s takes its measured rate for the nominal one. So do its keepers, routes and senders. | `gauge.go` | Of 229 seeds that had failed in some build, 162 fail, against 151. |
| After an answer that was only overdue, nothing behind it is sent again, and no new parcel joins the queue. | `overdue.go` | 2,900 bytes take 14 kB of a radio that has fallen to 4 kbit/s, against 7. |
| A parcel that the relay took back from such a link is dropped once it has crossed. | `relay/route.go` | 144 of those seeds failed, against 139, in the prototype. |

With none of the last three, 166 of the 229 fail. A letter of 2 kB, sent as a radio with a deep buffer falls to 4 kbit/s, took 19 to 37 s, and now takes 13 to 18. A link that is told its rate needs 9.

**KU12 gains little.** Of 1,500 new seeds from 770000000, 102 failed before and 91 after.

**Cost.** Seeds with a refusal rose from 4 to 12, since senders now learn that a way is thin. The judge still takes the link at its stated rate, so it counts those.
The [age behind a link that is slow one way](bugs/an-age-behind-a-link-that-is-slow-one-way.md) is too low with 33 of 40 dice of its seed, from 11, and in one of the new seeds. Why was not traced.
A link that mends keeps its low rate until a long packet or a quick ping crosses, or for a minute.

Two seeds of the islands have the same counts as before. Three of a storm of 1,000 and of the radio coast of 1,200 kept their medians, and their p99 to 2%, in the build before the last two rows below were mended.

## Tried, and not kept

| Option | Result |
|---|---|
| Narrow pacing ends with one prompt packet, less the link's delay | Delays that were measured in the queue ended it falsely: 69 late letters of 720, from 15. |
| The pace rushes up by what is sent, and not by what is answered | It ran away before a late answer could deny it. An idle uplink was then 18% busy, and not 6%. |
| Pings and answers wait for the modem's queue too | On a shared channel of 64 kbit/s, 13 homes needed up to 192 s for their links after a power cut, and not 50. |
| Nothing waits for that queue | 156 late letters of 1,440, against 1. |
| The study's first patch: a silent session lasts 30 s | 139 of the 229, against 141. The study measured 4% more control bytes in a storm. |
| Its second: one parcel at a time after a surprise | 104 of 127 against 106, with more late letters. |
| The gauge also times lone packets, or resets the link's timers | No difference. |
| The keepers get the rate as a guess only | As many refusals, since those come from the way's limit. |
| Any recalled parcel is dropped once it has crossed | Survey seed 1390105 failed, one storm's slowest resume went from 3.1 s to 8.6, and two seeds of the islands had about 300 refusals for 13. Those may be moved dice, but after a cut the second copy can be the one that gets on. |
| The gauge replaces a stated rate that is twice too high | It took 36 kbit/s for 20 in a hamlet, whose pinned seed then failed. It must now be three times. |

## What is left

Telling both ends the true rate at the moment of the fault ended only 31 of 100 failing seeds. No measurement can do better, so the rest is not the links' to mend. Of 72 failures of the prototype:

- **Bytes, about 30.** The slowest link was over three quarters full for the whole 30 s. At 2.4 kbit/s those carry 9 kB. A letter crosses up to three times between friends, and a short one's copies and answers take several hundred bytes each time.
- **Round trips, about 20.** The links were nearly idle, with round trips of 5.5 to 35 s. A new session and a first letter take five or six of them, as in KT11.
- **Refusals, 14,** and a few that are partly each.

Network seed 691 (KU14, KC10) is late with 19 of 64 dice, before and after. Its link of 64 kbit/s is full from the restart on: 266 kB of catch-up, refill and one large letter's copy need 33 s. Why 0.6 was late less often was not traced.
Seed 8113 is late with 1 of 64 dice before, and none after, which is too few to tell. KT10 and KT11 were not changed.
