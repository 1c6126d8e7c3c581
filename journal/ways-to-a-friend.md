# Ways to a friend: the seam, WebSocket and choosing among addresses

**The problem.** A home whose uplink blocks UDP never linked, and nothing said why. The core named UDP addresses in 18 files, so no other transport could be added.
A link that had moved to a spare radio stayed there when its fibre was mended (F61). A `kbit_s` that was a thousand times too low limited a link without a word (F62).

## The seam

An endpoint is an interface with two methods, and states a transport's MTU, overhead and whether it repeats its losses. UDP's is a `unique.Handle`, which is one pointer, so a packet still allocates nothing.

- The simulator's reports of eight storms and hurricanes of 1,000 nodes stayed the same, byte for byte.
- A real relay's processor time for a packet of 900 bytes, in six alternate runs on a busy machine: 16.3, 19.2, 19.5, 19.8, 21.3 and 22.0 µs before, and 16.9, 22.0, 19.8, 21.3, 20.3 and 20.0 after.
  The means differ by 2%, which is inside the noise. Packets a second were lower after it in five of the six, by 6 to 33%, so a quiet machine should settle that.
- Pacing by the transport's own overhead was tried, and undone, since that step was to change nothing and it slowed IPv6 by its 20 more bytes. Serial radios will want it.

The host also gives Noise its entropy now (N5). All ephemeral keys of a boot had followed from one seed that stayed in memory, so whoever read it could open that boot's recorded sessions. The simulator keeps the seed.

## Moving to a better way

| Option | Result, in 96 simulated runs over six kinds of rival |
|---|---|
| Ping the rival and then the usual address, and see which is answered first. It needs no new packet, so it works with 891f273. | Wrong in 24. Friends follow the newest packet, so races moved links to ways that were no better or lost half, and some links died. Two ends that raced at once never moved. |
| **A sounding and its echo, outside the session's numbering** | Right in all. 891f273 drops it and counts a bad packet, so such a link stays where it is. |

The first echo is not timed, as it may have opened a connection. Eight more must each save a quarter of the round trip. A way that loses half passes that once in 260,000 tries, and one that loses a tenth once in seven.
On real processes, the letter of 30 kB takes 0.1 s after the fibre is mended, and 8.4 s if the link has not moved.

It goes by delay, as routing does, so a quick thin way beats a slow wide one. A host name is not looked up again while its link is up, so an address that is added there waits for the next outage.

## A rate that is too low

Outgrowing it was not chosen. A shaper lets a burst through faster than its rate, so it looks just like a faster wire, and its owner has set the rate for that reason. The link reports it instead: 16 long parcels in a row were answered
sooner than a ping would be after half of their nominal airtime. That shows a rate of up to about 1,000 kbit/s. Above it, the airtime is under the timers' grain.

## WebSocket

It uses `coder/websocket`, which has no dependencies. A connection is only an endpoint, and the session outlives it.

- **Who is a friend.** A link answers no stranger, so the transport takes a connection for a friend's while packets are sent to it. That needs no word from the core. The other candidate was whether the core had accepted the packet,
  but it accepts some that prove nothing, such as a call. The oldest stranger makes room for a new one, so idle connections keep nobody out. A flood that opens 64 within a friend's round trips still does.
- **Resends.** A late parcel waits for proof of its loss, as on a slow wire. Pings keep their timers, so TCP's queue hides no dead link.
- **Proxies.** Go's client sends a request with no TLS to an HTTP proxy for forwarding, where RFC 6455 asks for a tunnel. So the transport makes that tunnel itself.
- **UDP first.** WebSocket is dialled from the third try on, and a link returns to UDP unless that is 50 ms slower.

On two real processes, with their UDP cut, behind Debian's tinyproxy and nginx. There were three runs, one plain and two with TLS, and all 342 letters arrived once.

| Event | Seconds |
|---|---|
| A letter after either proxy was off for 8 s | 0.6 to 1.2 |
| nginx is frozen, until the link shows as down | 0.6 to 1.2 |
| A letter from the node that cannot dial, after its restart | 4.9 to 6.8 |
| 100 letters of 60 kB | 3.6 to 4.6 |
| UDP is mended, until the link is on it | 15 to 16 |
| A letter after UDP is cut again | 0.7 to 4.8 |

`TestNetworkWithNoUDPThroughTwoProxies` keeps the case with TLS and the two restarts. The node does not serve TLS itself.

## A storm over WebSocket

`voltmesh-lab run --websocket SHARE` had to give a TCP connection a link's conditions. Only the last of these was built.

| Option | For and against |
|---|---|
| The kernel's TCP through netem or a TUN device | It is the real thing, but the lab would need root. |
| A proxy of bytes with a delay and a rate | It drops nothing, so a lossy radio would look better on WebSocket than on UDP. It cannot tell control bytes from mail's. |
| **A proxy of messages, with a small model of TCP on the same link model** | A packet that is lost, cut off or finds no room is sent again, and holds up all behind it. |

The model resends when a later packet's acknowledgement would show the gap, or after a round trip and 200 ms, doubling. It has no congestion control, and its acknowledgements take no airtime and are never lost.
So it flatters TCP, most of all on a full link. Real TCP has not been run over a wire that loses packets.

The runs had 200 real processes, 919 links and 191 faults, in 60 s of the Harborline storm at load 4 (scenario seed 440113). They alternated, with `--seed` 1, 2 and 3, on four cores of a busy machine (load averages of 14 to 36 on 32 cores).
Each delivered all 4,020 messages, with no violation and no false death of a link.

| Links on WebSocket | None | A third (306) | All, one run |
|---|---|---|---|
| p50, ms | 103, 99, 101 | 109, 104, 104 | 132 |
| **p99, ms** | 316, 306, 316 | 354, 344, 343 | 573 |
| p99 of the worst 10 s, ms | 341, 344, 379 | 422, 549, 454 | 763 |
| Slowest resume, s | 2.9, 3.4, 3.3 | 2.8, 5.4, 2.3 | 2.5 |
| Overhead a message, kB | 6.4, 6.3, 6.3 | 6.8, 7.0, 7.0 | 8.5 |
| Control bytes a link and second | 49, 54, 52 | 68, 71, 77 | 134 |
| A node's processor time, ms a second | 6.1, 5.1, 5.6 | 6.9, 6.0, 6.2 | 7.5 |
| Packets that the relay passed over 1 ms late | 0.9, 0.2, 0.3% | 2.5, 1.7, 1.9% | 4.2% |

A third of the links cost 11% at p99. A little of that is the lab's: its streams wait on Go's timers, which round up to a millisecond, so each run with WebSocket drew the warning about a late relay.
The rest has not been divided between waits behind a loss and longer headers. Nor has the rise in control bytes, which include the model's resends into cuts.
