# What a first letter waits for

About two letters in five are the first to their name. Such a letter waits for a look-up, and then carries its sender's certificate of about 140 bytes over every hop.
Near p99 those are letters to far names that nothing could have foretold.

## The look-up

A letter is sealed to a key that must be checked against the authority's signature. So it cannot leave before a round trip to some copy of that
certificate, and the only way to shorten that is to have more copies, or better placed ones. Certificates do not compress, and no shorter proof exists without new cryptography.

These are round trips to the nearest book, computed from the links alone, as mean and 90th percentile in ms.

| Books at | Coast of 12,000 | `social`, 4,000 | Aachen |
|---|---|---|---|
| Landmarks, as dense as at 40,000 on the coast | 49, 70 | 82, 117 | 115, 156 |
| Twice as many nodes | 43, 60 | 68, 102 | 91, 154 |
| Four times as many | 33, 49 | 54, 87 | 74, 126 |
| As many, on the best-linked nodes | 37, 54 | 71, 106 | **341, 526** |
| As many, each handed to its best-linked friend | 42, 62 | 75, 109 | 81, 128 |

| Design | Why it was not built |
|---|---|
| Every node has every record | 5.6 MB for each of 40,000 nodes is 224 GB, four hurricanes' worth, and each change of address would reach everyone. |
| Four times the books | 17 ms, for four times the copying. Books already fill only at the end of a cold start. |
| Books on the best-linked nodes | They clump on a real network. Handing the role to a friend gains 7 ms, and parts a landmark's rank from its certificate. |
| Each node has the records of the fields that it holds | 70 KB a node. By estimate it takes 6 ms off the median, and nothing off p99. |
| The body leaves at once under a random key, by way of the landmark, and the key follows | The detour costs a long body as much as the look-up. |

So **a first letter still waits for one look-up**, to the nearest landmark. A letter to an earlier correspondent does not, also after a restart.

## The certificate

The landmark that answers has the asker's record too. It sends that to the destination, where it arrives before the letter does, and the letter leaves it out.
If it is lost or late, the destination asks its own landmark.

| Simulator, churn, 4,000 nodes, 60 s, seed 3, one run each | p50, ms | p99, ms | Packets, millions | Overhead, bytes a message |
|---|---|---|---|---|
| Before | 137 | 301 | 1.96 | 8,538 |
| **Introductions** | 131 | 282 | 2.12 | 9,059 |
| A near name is asked of the landmark, if that is nearer than the node | 135 | 299 | 1.95 | 8,485 |
| Both | 129 | 281 | 2.12 | 9,059 |
| Fields 3 nepers wider, which is half as many again | 137 | 296 | 1.93 | 8,488 |

Wider fields were taken later, for their gain in storms.
Introductions cost packets, so a landmark makes none while its processor is slow, or the way is thin or loaded.
Asking the nearer landmark was removed again in 57f2b3d: the node's own answer shows that it is alive, so a letter to a dead neighbour never leaves, and can end as `expired`.
