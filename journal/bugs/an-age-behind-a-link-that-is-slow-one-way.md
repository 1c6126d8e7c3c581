# An estimated age is too low behind a link that is slow one way (open)

- **Found by** the search's `links`, seed 760001209.
- **Shrinks to** one letter, a link that falls to 2.4 kbit/s in one direction, and a restart of the relay. The age is 31.9 s for 33.8, and is given as `estimated`.
- **Likely cause,** not traced further. The ends take a way to be as quick in both directions, which the limit "Unmeasured time" states. The judge allows for a link's delay there, and not for the time that its rate adds. It is unchanged.
- **Test.** The seed, in `TestSeedsThatAreKnownToFail`.
