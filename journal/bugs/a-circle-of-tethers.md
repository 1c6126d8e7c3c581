# A packet went round a circle of tethers until the hop limit

Figures are from the simulator.

- **Found by** the survey, in seed 790046 of 934 nodes at 340f36c. Three packets also met the limit in a storm of 200,000 nodes, which was not played again.
- **How it was traced.** That seed no longer failed, so every hop past the 60th was printed, there and in 27 seeds of today's code. The packet bounced between two nodes whose tethers pointed at each other.
  Today's seeds had such a pair too, and a circle of 13 nodes.
- **Cause.** Of the packets that lay a tether within 500 ms, the one with the fewest hops counts, which was thought to rule out circles. But that packet may itself be stranded for longer, and then come back to a node. That takes it for a new round.
  A hop is a slip only where the node still has a row for the destination's field, so nothing counted the rounds. Mail went round until a tether ran out, after 8 s.
- **Fix.** A tether watches one packet that has come over 16 hops. If that is back 16 hops later, the tether is dropped, and mail goes on as at any broken one. It takes up another packet only at twice the hops, as in Brent's search for a cycle.
  On 340f36c that seed then dropped 12 tethers, each at hop 35 or 36, and no packet passed 102 hops. Its p99 was 1,944 ms, against 1,905.
- **Test.** `TestAPacketLeavesACircleOfTethers`. Its first form failed for another reason: the nodes had a row for the withdrawn field, so the packet was given up after 20 slips.

| Not built | Why |
|---|---|
| Never take a tether back by the link that the packet came by | That is often the right way, and it misses longer circles. |
| Count each hop on a tether as a slip | A sound tether of over 20 hops would lose its mail. |
| Date or number the packets that lay tethers, so that no circle forms | It adds bytes to every one, and changes which tethers win in every storm. The fix changes nothing until a packet has circled. |

**Left.** Where a row for a withdrawn field lingers, hops on a tether do count as slips. What that costs on a long, sound one was not measured.
