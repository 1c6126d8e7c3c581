# A link says a header once

All figures are from the simulator, one run each.

## The problem

Where mail was late at a thin bridge, only 22% of the bytes were first copies of bodies. A letter's headers had two addresses of 25 bytes, a boot of 8,
and at first a certificate of about 140. Nearly all of that had crossed the same link before.

## Options

| Option | Why not |
|---|---|
| Shorten a landmark's ID, and find the rest in the table of fields | The friend may lack that field for a moment, and the sender's anchors are authenticated, so a guess will not do. Not built. |
| Have the relay parse the payloads of other layers, as the prototype did | Every new format would break it. The sender's anchors moved into the envelope instead, and a packet says how much of its payload recurs. |
| Number phrases only on thin links | A keeper's copy always has the same two addresses, on any link. |
| A table that never forgets | A session may last for months. A number now changes hands after the link could have carried 4 MiB, and after 30 s at least. |

A phrase is spelt until a parcel that spells it is acknowledged, so a loss costs nothing. The hard case is a parcel that arrives after its number has changed hands.
The receiver keeps the number of the parcel that last spelt each phrase, and drops an older use. Such a parcel's acknowledgement must also teach the sender nothing.

## Results

The same change also fills a parcel from any lane whose next packet fits.

| Before, after | p50, ms | p99, ms | Overhead, bytes a message |
|---|---|---|---|
| Storm of 2,000 and 120 s, seed 1 | 127, 123 | 319, 308 | 10,110, 8,439 |
| Seed 2 | 126, 121 | 319, 305 | 10,164, 8,483 |
| `thin` of 2,000 | 131, 126 | 815, 621 | 10,847, 8,916 |

On 24 survey seeds that had failed, at 300 nodes, the violations with no flood went from 158 to 74. The bridges' bytes of bodies fell by 15%, and those of receipts by 30%.

**The costs.** Writing and reading envelopes takes 4.7% of the simulator's processor time, and the storms took 1 to 4% longer in all. With a linked list for the order
of use, the simulator's peak memory rose from 740 MB to 950. With a ring in one slice, the sender's side takes 15 kB a node after 200 s at 600 nodes. `routing_kib_mean` leaves that out.

Fuller parcels ended a working link behind a shared uplink, on 3 seeds of 16. The friend was heard all along, and only its answers were queued.
