# Backpressure

Figures are from the simulator, one run each. "Town" is one town offering ten times its two bridges (3 Mbit/s) to names all over
the coast. "Shelter" is everyone offering as much to one name. A body is 800 bytes, and costs about 1,400 on the bridge.

## Relays

Credits for each destination on each link need state for every pair. Shared credits deadlock. A relay takes whatever comes, and
pushes back in two ways: a stop for one destination, which lapses after 2 s, and a gate by hop count when it is full. A ring of
nine relays with all gates closed delivers all of 36,864 bodies with no sender resending.

## A town that writes to everyone

Wrong guess: a window for each destination is enough. No window is below one piece, and each flooder had 400 destinations.

| Design (500 nodes) | Bodies across, kbit/s | Copies of each | Late resumes |
|---|---|---|---|
| Windows for each destination | 7,677 messages of all kinds in 130 s | 1.9 | 328 |
| One count of letters, and 429 once receipts are marked | about 450 | 2.8 | 165 |
| The same, with look-ups marked too | 800, falling to 70 | 4.8 | 17 |
| **Peers take turns to send, from the first letter** | 1,100 to 1,650 | 1.33 | 0 |

Refusing alone failed because the first second's letters were already accepted, and their resends did the rest. These two designs
were replaced before they were committed.

It still collapsed at 1,000 nodes, where feeder links queued for longer than any timeout.

| Design (1,000 nodes) | Bridges useful | Light sender delivered | Late resumes |
|---|---|---|---|
| Turns | 39% | 51% | 87 |
| Relays tell a sender that its body is queued | 73% | 61% | 4 |
| Near names are never refused | 68% | 78% | 23 |
| **A roll that came over a priced link is ignored** | 98% | 100% | 0 |

A flooder's own mail to its neighbours must not be refused, but a name's homes are across the bridge, so the sender can't look up
which names are near. It calls the roll at nearby landmarks. The third row got worse because landmarks beyond the bridge had
answered too, whenever its queue was short for a moment.

## Everyone writes to one name

- Small fields ignored prices, so one 250 kbit/s link took a whole district's mail. Pricing all small fields would cut nodes off
  from their anchors. Now only a backlogged destination's field feels them, and that node turns its voltage up. At 500 nodes, late
  resumes went from 22 to 1, and 40% of the flood arrived in place of 29%.
- A stop at 48 bodies made a parking lot: senders who joined the way last took most of it. Allowing each sender two bodies first,
  with the notices, took late resumes at 1,000 nodes from 1,079 to 12.
- A cap of 12 nepers in place of 8 took the bystanders' p99 at 200 nodes from 2.7 s to 1.0 s. At 1,000 nodes late resumes went
  from 12 to 89, mostly early refusals. Other changes were in the same runs.

[hot-links.md](hot-links.md) has what replaced the heating of fields.

## When to refuse

A wait was estimated from the window and the round trip. That was wrong both ways.

- After a repair the window is one or two pieces, and the queue is what the outage stranded. Ordinary senders got 429, some for 60 s.
- In a flood nothing was refused for 10 s, or under 64 letters, and accepted mail then waited for over 30 s.

Now the estimate is the queue over the rate at which it has lately drained. Stranded mail is left out for 30 s, and `Retry-After` is
at most 5 s. The cases below are coasts of 200 at load 8, with a third cut off for 44 s, one name that gets a fifth of the mail, and
one body in 300 of 64 KiB.

| | Before | After |
|---|---|---|
| Offers refused, on two seeds | 17 and 46 | 0 and 0 |
| Four senders flood one name until 50 s; its last message arrives at | 153 s | 96 s |
| Late resumes when everyone floods one shelter, 1,000 nodes | 14 | 0 |

Bundles, sag and faster keepers are in the same rows. The checker also changed: it now finds every cut before it judges a row.

Wrong guess: the drain alone could judge a few letters too, after 4 s. The fault search refused bursts behind a stalled link in 5
seeds of 1,500. So under 64 letters a relay must have said that it holds one, and either they have come in every second for 4 s,
or the oldest has waited 10 s and the old estimate agrees. Two more seeds of 3,000 then refused small letters behind one large one,
so under 256 KiB each letter counts as one piece.

A flood to one name also filled the backlog of writes, and so shut out its sender's mail to others. Names with little waiting now
have half as much room again.
