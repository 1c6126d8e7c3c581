# One rule for a friend that is late

## The problem

245135b had three rules. A friend with no progress for two round trips was `late`, and its batches went to others. A second copy that had waited 1 s was given once to one more friend.
And a catch-up fetched from whoever had answered first. A slow friend that kept moving was never late: with two radios of 16 kbit/s at work on 128 KiB, a letter of 20 bytes
waited behind them although a fibre had come back.

## The rule

Each request has a time at which it is due, from its link's round trip and rate. What a friend still needs is that, plus the larger of its usual delay and how overdue its oldest request is.
The request goes to another friend too when that one would need less by a quarter and 0.1 s. Copying and fetching both use it.

The study's patch asked for half the time and 0.5 s less. I did not try it: by arithmetic it waits far longer than the old rule when the other friend is distant.

The 2 s for which a second copy is waited for stay. They bound a promise, and an estimate from a guessed rate should not be able to skip that copy.

| What | Before | After |
|---|---|---|
| `slow_friends_hold_the_copies`, real processes | over 30 s | 3 s |
| A storm of 1,000 nodes for 60 s, simulator, seed 7701: p50 and p99 in ms, copies' bytes a message | 116, 282, 3,645 | 115, 303, 3,643 |
| The same, seed 7702 | 115, 330, 3,666 | 116, 310, 3,652 |

Those storms compare 2691973 with 41f0873, which has all the changes to the log. They show no gain and no cost beyond the spread between seeds.

## Also tried

- **Not counting the node's own pause as a friend's slowness.** It was suspected when a second copy missed its 2 s after a pause of 6 s. The cause was a link that stayed up for 3.8 s after
  the friend had dropped it. No test missed the change, so it was taken out again.
- **A catch-up after scattered damage took two minutes** (seed 10103923). Each gap was charged the size of the friend's whole holding, so only two were asked for in a round trip.
  Several gaps of one holding are now one request.

## Not done

Copies are about 3.7 kB of a message's 8.1 in those storms. By my count half of that is bodies, and the rest the headers of about 16 packets. Sending them without the end-to-end seal
would save about 19 bytes of each, or 4% of the overhead. It needs the relay to seal a packet that must go round a dead link, and was not built.
