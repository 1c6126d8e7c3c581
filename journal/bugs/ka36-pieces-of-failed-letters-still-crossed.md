# Pieces of failed letters still crossed

- **Found by** the survey: 1390040 at 60 nodes, and 62 and 43071 at 100 (KA36, KA42, KJ1). Bridges stayed full for minutes after the last deadline, and outcomes waited behind that. All figures are from the simulator.
- **Cause.** A relay did not know a body's deadline.
- **Fix.** On a loaded way, a body whose deadline is within 20 minutes says so in its envelope. Relays drop it a second after that. Earlier releases pass the option on unchanged, which only makes it later.
- **Cost.** Three bytes a datagram then, and relays see that deadline.
- **Left.** 1390040 and 43071 pass. In 62, outcomes still take 31 to 36 s, as about 1,100 cancels share a bridge of 10 kbit/s, and three links stay loud. Pieces of a cancelled letter still cross.
- **Test.** `TestPiecesOfFailedLettersCrossNoMore`.

## Accepting too much in an outage is a limit (KA42, KJ1)

A sender is cut off from a name and from the other senders, and is offered 90 kB with an hour's deadline. In one history nobody else writes, and that crosses a bridge of 10 kbit/s in 90 s.
In the other, 59 more do the same, and the bridge needs an hour and a half. The sender sees the same in both, and cannot hold the call until the outage ends. It accepts, and what misses its deadline is `expired`, which is true.

The argument does not cover senders that can still reach each other. They could share a budget, and that was not tried. Seed 940097 now passes. 88013 with its other dice was not played again.
