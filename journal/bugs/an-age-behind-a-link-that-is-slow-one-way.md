# An estimated age is too low behind a link that is slow one way (open)

- **Found by** the search's `links`, seed 760001209.
- **Shrinks to** one letter, a link that falls to 2.4 kbit/s in one direction, and a restart of the relay. The age is 31.9 s for 33.8, and is given as `estimated`.
- **Cause.** In a later trace, a question took 4.3 s there and back, nearly all of it queued on the way there. The links dated its answer 1.66 s before the sender heard it, though the way back takes 19 ms. So the sender's guess at the other clock was that far ahead, and the age was 1.5 s short. The true reading lay within its bounds, so it said `estimated`. The ends take a way to be as quick in both directions, which the limit "Unmeasured time" states. The judge allows for a link's delay there, and not for the time that its rate adds. It is unchanged.
- **Why the links erred,** by reading. After a restart, a link has only readings whose round trips include that queue, and `Link.Ahead` splits the quickest in halves. No round trip shows which way was slow. Taking the bound that can make no letter too old would double the error here.
- **Test.** The seed, in `TestSeedsThatAreKnownToFail`.
