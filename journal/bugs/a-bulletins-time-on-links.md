# A bulletin's age left out its time on links

**Seen** on real processes at d574af7. A bulletin for 3 s was sent while its reader's node was paused for 4 s, and then showed with an age of 0.5 s. On loaded radios of 64 kbit/s, 8 of 96 ages were over 1 s too low, and the worst 9.7 s.

**Cause.** An age was written when the link took the message, and believed as of its arrival.

**Fix.** Each message has [a date](../dates.md), which the link's offset moves by the bound that makes the bulletin youngest. It is whole, at 3 to 6 bytes, since a letter's date wraps after 4.7 hours.
A node greets a friend only once it has read that friend's clock, and ages are sent only to those that have greeted. So no age arrives that cannot be dated.

| Not taken | Why |
|---|---|
| Take an age that cannot be dated as unsure | It could still show late, until some friend next compared ages. |
| Write the age again at each resend | It misses wires, queues and a paused receiver. |

The paused node now shows nothing, and a bulletin for 20 s has an age of 4.54 s after 4.5. In the simulator, a pause, a short cut, a link of 1.5 s and one that loses 45% had 1,000 seeds each. Every age was between 100 ms too low and 10 ms too high.
A link whose directions always differ is still [a limit](../limits.md#unmeasured-time).

**Elsewhere,** by reading: permits and notices have no lifetime, pouches are dated, and invitations and roll calls go by their letter's age.

## A second fault

Two cases of the new test passed on the old code. The first permit of a network woke only links whose friends had greeted, and nobody greets before there is a permit. So it waited for a heartbeat at each idle hop: 7.7 s for two, one of them paused for 3 s.
It now wakes every open link.
