# Lateness on slow, long or lossy links, measured again

All figures are from the simulator. No code was changed for these, and no new fix was tried.

| Id | Finding | State |
|---|---|---|
| KA47 | An offer waits for its copy, which waits behind that of one large letter: 1.7 s at 200 kbit/s, 7.7 s at 64 and over 20 s at 16. At 64 and 200, six large letters add nothing to that. | [Fixed since](large-letters-hold-up-incoming-mail.md). |
| KA53 | After a cold start, a round trip of 6 s links in 12 s and delivers in 34 s. One of 12 s takes 24 and 71 s. Five minutes later, a first letter takes 9 and 18 s. | Open, with its test. See [the earlier attempt](kb42-slow-and-lossy-links.md). |
| KA54 | Four of the test's six seeds fail. Three are late. Seed 2008063 gives [too low an age](a-lossy-link-made-an-age-too-low.md). | Open, with its test. |
| KA55 | The first batch of 20 that fails has one letter at 37 s, and the others within 24 s. | Open, with its test. See [the earlier attempt](v5-lossy-way-returns-late.md). |
| KA71 | The manual says that a link moves to the quicker address, and that a name is looked up again when the link is down. | No breach. |
| KA77 | 18 of 3,000 seeds miss the test's own bound of twice the airtime plus 10 s, at 2 kbit/s and 5% loss. No link died, and nothing wrong arrived. | No breach shown: no promise has that bound. |
