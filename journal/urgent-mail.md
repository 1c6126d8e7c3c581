# Urgent mail

Urgent mail must pass other senders' mail at every queue, starve nobody, and keep send order. Relays can't read it, and anyone may ask for it.

| Question | Chosen | Left, on paper |
|---|---|---|
| A link's queue | A lane with four times the weight of bodies | Strict priority. Many senders, each within its allowance, would starve the rest. |
| A full relay | A second gate with the same rule, after 1,024 more bodies | No gate. Memory would have no bound but dropping. |
| Past the allowance, at a relay | It goes on as ordinary | Dropping, which promise 7 forbids. |
| Past the allowance, at the sender | 429 | Sending it as ordinary. The client would not know. |
| Earlier mail to the same name | It becomes urgent, and is resent if it may be queued | A stream of its own, which breaks promise 5. |

The request's flag `urgent` meant only that the sender waits for a receipt. It is now called `waiting`.

## Figures

    voltmesh-lab flood add calm --out flooded --urgent [--name shelter-1]
    voltmesh-lab flood measure flooded flooded.history [--name shelter-1]

The flooders themselves send the urgent messages, of 200 bytes, five a second in all. Each figure is one run. Every urgent message
arrived, and no run in the table had a violation.

| Flood | Urgent: median and p99, ms | A light sender's ordinary mail | The flood's mail that is accepted |
|---|---|---|---|
| A town of 141 on two bridges, 1,000 simulated nodes | 283, 616 | 820, 1,538 | 8% |
| A town of 109, 500 real processes on 8 shared cores | 332, 1,995 | 505, 2,143 | 9% |
| A town of 22, 250 simulated nodes | 282, 3,784 | 239, 655 | 8% |
| One shelter, 1,000 simulated nodes | 1,265, 3,963 | Goes elsewhere | 45% |

- The real run was short of processor time: the bystanders' p99 was 1,049 ms, and the lab made offers up to 3.5 s late.
- In the shelter's flood each urgent message must bring along all that its sender has waiting for the shelter.
- In the town of 22, each node offers over 200 messages a second. An urgent one is accepted only once the keepers have the
  earlier ones, and that is the whole tail. It was 18 s (7.2 s on real processes) while copies shared the lane of bodies as one more
  sender, because a bridgehead had a keeper across the bridge. They now have their own lane.

**Not hurried:** look-ups and receipts, whose lane is already quick, and the copy to the keepers, who take a node's writes in order.

## An urgent alert on idle links

To 200 homes, an ordinary alert ends after 630 to 634 ms in eight seeds, and so does an urgent one. Within a seed they differ by -4 to +3 ms.
Its test looked every 10 ms and allowed no difference. So it passed anything up to 9 ms more, and failed on 1 ms whenever a look fell between the two, as at 56baa66.
It now looks every millisecond, allows a hundredth (6 ms), and also compares the homes' mean wait.
