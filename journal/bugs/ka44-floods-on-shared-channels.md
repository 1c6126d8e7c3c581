# A flood on a shared channel is accepted before the channel is found full

- **Found by** the survey with `--shared-media` at 60 nodes (KA44). All figures are from the simulator.
- **Cause.** With no rates set, nothing refused an offer until copies were 2 s late. In seed 830012 each home had accepted 8 to 24 letters of 16 kB by then.
- **Change.** An offer of over 1.6 kB waits up to 2 s while the copies before it seem to need a second, and the links have not been timed. It gets 429 if they need 20 s. Three or more slow links count as one channel.

| The drain in s, with two dice | Each link by itself | Together |
|---|---|---|
| 830012 | 732, 789 | 413, 343 |
| 830020 | 219, 248 | 77, 60 |

- **Open.** Of nine floods, eight failed before and seven with it. One letter from each home of a street can fill its channel for over 30 s, and nothing changed for short letters, or for links whose stated rates are too high. `TestSeedsThatAreKnownToFailOnSharedMedia` shows it.
- **Tried.** Refusing whenever 30 kB had waited 2 s gave 224 s in 830012. But it would refuse a third letter of 16 kB on one sound link of 64 kbit/s.
- **Tests.** `TestALargeLetterIsRefusedWhileAnotherNeedsTheLinkForLong`, `TestABurstOnASharedChannelIsSoonRefused`.
