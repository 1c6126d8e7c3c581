# Lateness on slow, long or lossy links, measured again

All figures are from the simulator. The table is from before any attempt.

| Id | Finding | State |
|---|---|---|
| KA47 | An offer waits for its copy, which waits behind that of one large letter: 1.7 s at 200 kbit/s, 7.7 s at 64 and over 20 s at 16. At 64 and 200, six large letters add nothing to that. | [Fixed since](large-letters-hold-up-incoming-mail.md). |
| KA53 | After a cold start, a round trip of 6 s links in 12 s and delivers in 34 s. One of 12 s takes 24 and 71 s. Five minutes later, a first letter takes 9 and 18 s. | Open, with its test. See [the earlier attempt](kb42-slow-and-lossy-links.md). |
| KA54 | Four of the test's six seeds fail. Three are late. Seed 2008063 gives [too low an age](a-lossy-link-made-an-age-too-low.md). | Open, with its test. |
| KA55 | The first batch of 20 that fails has one letter at 37 s, and the others within 24 s. | Open, with its test. See [the earlier attempt](v5-lossy-way-returns-late.md). |
| KA71 | The manual says that a link moves to the quicker address, and that a name is looked up again when the link is down. | No breach. |
| KA77 | 18 of 3,000 seeds miss the test's own bound of twice the airtime plus 10 s, at 2 kbit/s and 5% loss. No link died, and nothing wrong arrived. | No breach shown: no promise has that bound. |

## Traces and attempts since

A fixer (a model) traced each. KA55 has [its own file](v5-lossy-way-returns-late.md). All of these stay open, with their tests.

**KA54, a link that loses nine packets in ten.** Once the way round had a price, the ruined link got a share of a backlog again, and each piece there held up all later letters. A relay now leaves such a link out if another uphill is as wide as what is left of it.
A megabyte then missed its 40 s in 1 of 16 seeds, against 7 of 8. The test is `TestABacklogUsuallyLeavesSuchALinkInTime`. Recalling its parcels too gained nothing. Counting the link as doubtful missed none of 8, but would prefer any thin link to it.
The ring of search seed 2008059 is still late in 3 of 6: its other way has a round trip of 10 s, and a look-up, a question, the letter and its receipt take three.

**KA53, KL38, a long round trip.** A handshake, a question and the letter take 2.5 round trips, so from 12 s no design that asks first is on time after a cold start. This one takes 5.8, and is late from about 5 s: 1 for the handshake, 1.2 to measure, about 2 for the fields and the look-up, and 1.5 for the letter.
Believing a long first round trip at once gave 33 s in place of 35 at 6 s, and was dropped. An answer that names its dial would let the handshake serve as the measure. That changes the protocol, and was not tried.

**KA70** is one more round trip of a sender on 891f273, in that release's code. It was not played.

**KA46, five nodes on 4 kbit/s.** The channel carries 15 kB in 30 s. Four first letters of 60 bytes had 38 kB offered to it: 7 of copies, 8 of questions, letters and answers, 7 of resends after its buffer overflowed, and the rest acknowledgements, pings and the directory.
They took 32 to 70 s on eight seeds, or 27 to 42 s two minutes later. Longer timeouts on a crowded channel gave 34 to 83 s, and were dropped. KA75 was not played again.

**KA60, control traffic on shared channels.** Links defer small changes of length while they remember a queue, so lengths go on changing after the faults, and each moves the fields. Both loud seeds were quiet within two minutes of the last mail.
Forgetting the queue three times as fast cured both. But of 29 fresh seeds it made 11 late and 1 loud, against 9 and 0, so it was dropped.
