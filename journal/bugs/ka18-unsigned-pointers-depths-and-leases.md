# Pointers, depths and leases are not signed (KA18)

**Found by** [reasoning](../groups.md). It was played in the simulator, on a row of 40 with groups forced, and broke no promise. Nothing was changed.

| Lie | What the books did | Slowest first letter | Test |
|---|---|---|---|
| The deepest depth, an endless lease, or the two by turns | All 12 followed each lie | 1.6 s, of 180 | `TestForgedDepthsAndLeasesMakeNoMailLate` |
| Pointers turned to other nodes by a relay | Not read | 1.8 s, of 60 | `TestForgedPointersMakeNoMailLate` |

A pointer is only a hint beside the question to a holder, and a depth is cut back until every group has holders.

Two defences were set aside by reasoning. A signature proves nothing, since any member may be a landmark. Believing only a depth that a node's own estimate supports
would part a restarted landmark from the rest of a cut-off piece, since books exchange pages only at the same depth.

Each turn to whole books has them fetched again. What that costs a network of tens of thousands was not measured.
