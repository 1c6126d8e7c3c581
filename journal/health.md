# An office that asks how all nodes are

**Problem.** With a town's only bridge cut, the county's node showed no warning, and the stranded clinic showed "4 of 4 friends connected". A trace took 10 s for each dead name.

All figures are simulated unless they say otherwise.

## How the question travels

| Option | Verdict |
|---|---|
| A letter to each name, like a roll call | It writes to the disks of both ends and their friends, and fills the post's memory of correspondents. Not built. |
| One flooded question, and staggered answers | It needs no look-up, but stops at a node of 0c78beb7, asks all 40,000 for a list of three, and cannot ask one name again. Not built. |
| **A look-up that leaves no trace, and a question to each** | Built. |

The question is 5 bytes and is not signed. The answer is sealed for the key in the office's decree, so a forged question gains only what a trace shows. A repeat brings the decree, for a node behind ones that pass none on.
Both are bulk packets whose first byte is no verb of the directory. So they take the last lane at old relays too, and use none of the two kinds that are left.

An answer could name friends if both owners chose that. It never does: that would be a setting and a negotiation for a picture that the towns already give.

## Speed

`VOLTMESH_NODES=N go test ./internal/node -run '^$' -bench Sweep` asks a calm coast from its first clinic.

A window of names under way follows the queues: a relay marks a packet that finds 30 ms of one, and a fifth of the answers may be marked.

The first version asked the nearest landmark about every name, 64 at a time. That gave 670 names a second at 5,000 nodes, too few for 40,000 in a minute. The window was half empty, and a look-up took 95 ms in place of 39:
the way to that one landmark was full. Asking whichever of the nearest eight has the fewest under way gave 860 to 1,120 a second at 3,000 nodes, with the slow start.

A name that has just gone off is still listed, and held a place in the window through three timeouts. Only its first question counts now.

| 40,000 names, asked from | Its links | Time |
|---|---|---|
| A clinic at the end of the coast | 82 Mbit/s | 16.9 s |
| A clinic in the middle | 83 Mbit/s | 17.6 s |
| A home | 5 Mbit/s | 39.2 s |
| The first clinic, 20 s after a tenth of the nodes went off | 82 Mbit/s | 34.9 s, with 4,000 silent |

These are one run each, from before that last change, with no mail and no cost for the processor. A weaker office takes longer: one with 3.75 Mbit/s managed 270 names a second with the first version.

Mail does not notice. On a coast of 1,000 that was swept without a pause, p99 was 313 ms in calm weather with and without, and 338 ms against 345 ms in a storm (one seed). No name was called silent in that storm.

On real processes, a sweep that began 2 s after a new network's first start called running homes silent after 6 to 7 s, in 7 of 7 runs. The next sweep found them. That is left as it is.

## Slow radios

The office cannot see a radio beyond a name's anchors, so the node before the radio rations the questions. Holding them would need room for a whole town, and the office could not tell a wait from a death.
So it refuses them, and gives each a time to come back. A name that has met a slow link is silent only once the directory no longer lists it.

| Link | Homes behind it | Time | Share of the link |
|---|---|---|---|
| 40 kbit/s | 20 | 37 s | 2.2% |
| 10 kbit/s | 10 | 76 s | 1.5% |
| 5 kbit/s | 20 | 348 s | 1.3% |
| Serial radios at 2.4 and 9.6 kbit/s with 5% loss, also two in series | 3 or 4 hamlets | over 5 min, and none silent | 1.2 to 1.8% |

The ration allows for a full version string, plain envelopes and both acknowledgements, so it stays well under its twentieth.

An office that is itself behind such a radio first got 10 answers in 5 minutes, as its own village waited in line with the coast. Names whose fields reach it now go first, and are asked directly.

## Nodes of 0c78beb7

They ignore the question. A trace would show that they are up, but collects the friend graph. A look-up sent to the node itself does not, and every release answers one. At first a new node only echoed a flag of that look-up. In 3 of 1,000 seeds of `search --aim office`, the office's own mail had looked the same node up, and that answer passed for an old release's. Now a node flags all that it says of itself.

## Knowing that one is cut off

The first idea was to count the landmarks that have gone, which costs no packet. But a network of 24 has about 7, and one of 6 has 3: one home that is switched off would look like a third of the network, and a town that has most of them would notice nothing.
So with fewer than 24 landmarks in reach, a node asks one how many names its book lists. With more, their ranks give the size. The status drives this, and the daemon reads that every 5 s for its log. So the core has no timer for it, and a simulated node sends nothing.

Anchors take 10 to 20 s to unlist a name, so the warning came after about that on real processes.

The largest size seen was at first kept in memory only, so a node that restarted in a town that was cut off said nothing. It is now in the cache, and is written again when it has grown by a quarter.
It counts from a minute after the start, since a node's first fields show only a part of the network.

The time of the cut is not saved. A router may have no date, and the town may have been joined while the node was off. So a node that did not see the cut begin gives the time at which it found it, "or earlier".
The same holds after a pause, or when no landmark has answered for 6 minutes: the count then lapses, where it used to keep a warning up for good.
