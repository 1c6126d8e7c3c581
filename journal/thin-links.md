# Slow, narrow and shared links, and replayed dials

Figures are from the simulator, or from `internal/link`'s tests on modelled wires, unless marked.

## A wire of 2 kbit/s

A ping's round trip is 564 ms there, and a full packet takes 5 s. The timeout went by pings, so each parcel was sent again
and again, and the link was given up. With a queue of a minute, the handshake alone kept the wire full, and the link never joined.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How is the rate found? | Bytes answered during a flight, over its lateness | Only from parcels with nothing ahead of them, as at first | A wire that had slowed while idle never got such a sample, and delivered nothing in 30 s. |
| How fast may it rise? | By an eighth a sample | At once; by half | Answers wait behind the friend's own parcels and come together. The wire then seemed 14 times as fast, and was given up. |
| After a pause | One parcel's own lateness bounds the time at once | The same steps | A lossy link that had been paused passed for slow, and a trial of the search failed 6 times of 120, against none. |
| What is it used for? | Timeouts, and a limit of about a second on the wire | Pacing (on paper) | A paced link never learns that it is faster, and jitter would slow a fast one. |
| An overdue parcel | A ping, and a resend once that is answered without it | A resend | A needless copy costs 5 s. |
| Answers to a dial | Three only if a dial has been lost, or the link is known to be lossy | Always three | They were most of the queue that kept the link from joining. It now joins in 11 to 15 s. |

Three wrong guesses cost the most time. Overflow was graded as loss, and a poor link resends early, so the link fed its own collapse.
The question whether the friend has restarted was asked every 250 ms, which is more than the wire carries. And a link with a price waited "up to 12 ms"
for company, but in fact for a full packet's airtime: 4.8 s here, and 150 ms on a bridge of 64 kbit/s.

Letting the gap between a new link's pings grow made 4 of 4,500 joins of a long lossy link take over 15 s. It now grows only until a loss is seen.

15 parcels each way, which need 46 s of the wire, cross in 45 to 53 s. The first letter each way takes 11 to 20 s, mostly for look-ups and their repeats,
and later ones 4 to 10 s. **The cost:** a link with no rate is given up later, after up to 25 round trips in place of about three.

## A link that drops long packets

Parts were chosen over smaller packets everywhere, which would cost every link a tenth more in headers, and over a search for the MTU, which
needs parts anyway because a datagram cannot shrink. The evidence is the misses that already happen, so a healthy link pays nothing.

Wrong guess: that any long parcel which arrives ends the suspicion. With an MTU of 1,000, parcels of 700 bytes ended it all the time. Each part that was overdue
also sent all missing parts again, so resends multiplied. Only a flight of the latest sending counts now.

## Many friends behind one uplink

Each link's least window, times 40, is seconds of a modem's queue, and the friends' packets are then answered too late. One window for the node counts
only what was sent after the last packet that any link has had answered, so a long or dead link takes none of it.

It holds a link that has a rate only once the links have been late together. Holding all from the start made nobody wait for long, but in a flood
of 50 senders after a cut, 5 seeds of 48 had a wait over 30 s, against none. Why was not found. Holding none at first let one burst bury the slowest uplinks.

Links alone carry a two-way load in 1.0 to 1.3 times the uplink's airtime, with no death. With whole nodes, 40 friends at 128 kbit/s that each send 4,000
bytes took 2 to 9 minutes: queues raised prices, and adverts were 70% of the hub's parcels. With no price while the uplink is full, that is about 50 s, against 10 s
for the bodies alone. The rest is headers, acknowledgements, keepers' answers and repeats.

## Replayed dials

| Design | Result |
|---|---|
| A time in each dial, as in WireGuard | Left: a router may boot in 1970. |
| A challenge under load | Left on paper. It needs a further kind of packet and a round trip, and answers every replay. |
| A count within each run, 64 runs remembered, and a ration for forgetting them | With 192 recorded runs the replay took the whole ration, and the link stayed down. |
| **The same with 1,024 runs, and no ration** | Chosen. The stamp also replaced the allowances for failed checks. |

An old knock that a restarted node had not seen made it replace a working session. So a ping goes first, and its answer calls the dial off.

## Not fixed

If those 40 friends each send 1,000 bytes at once, the last arrives after about 30 s, and on some builds later. The test has that case at 256 kbit/s.

The meter takes one answer to a burst for a success. Under a bulk load it put a link's failed round trips at 8% where the truth was 36%, and
the link was given up for a moment after five misses. That showed in the tests of narrow links at a loss of 0.1 and 0.2, and is not caused by narrowness. Those
tests now have a loss of 0.05 at most.
