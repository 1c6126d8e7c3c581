# A body crosses a thin link once

## The problem

A body crossed its sender's link as a copy and then as a letter, and its destination's as a letter and then as a copy. The friend had seen it already, but under another key.
A clinic on radios held 44 to 83% of its ceiling, with its uplinks full of copies. Figures are from the simulator, unless marked.

## At the destination: patches

Both seals are a key stream and a tag. So the node seals its batch as ever, cuts the body out, and has the friend store the ciphertext that it has just relayed in the hole. The node adds that datagram's subkey, masked with its own secret.
A catch-up turns the hole back into the batch's ciphertext, and the batch's own tag checks it all. A patch takes 47 bytes on the link, and 39 more than the body on the friend's disk.

| Other options (reasoned) | Why not |
|---|---|
| Leave the key out, and look the sender up at the catch-up | The copy would depend on a node that may be gone or replaced. |
| Seal another batch, without the body | Two plaintexts under one nonce, or a second kind of nonce. |
| Name the packet by a few bytes of its tag | Anybody can send the friend another packet that ends alike, and the copy is silently wrong. The check is a hash that covers the masked key. |
| End the session if the friend has forgotten the body | That costs half a second, and a flood on a fast link would do it again and again. |

**The price:** a friend's disk now has ciphertext that the *sender's* stolen key could open too, given the rest of its nonce. That friend could always have recorded it.

| Letters a second with p99 under 1 s, 300 nodes, ceiling 804 | Held |
|---|---|
| Patches, and the two soonest friends | 879 |
| The relaying friend is preferred for the second copy | 879; at 997, p99 is 1,037 ms |
| It is preferred for either (kept) | 997, with 815 ms |
| A new batch for each relaying friend, and preferred for the second | 997, with 795 ms |

On three unseen clinics with ceilings of 804, 752 and 799, the rate that was held went from 459, 647 and 660 to 1,026, 941 and 971. That includes other work of the same day on prices and questions.
The ceiling counts two whole copies, so it can be passed. One other clinic failed at 400 a second, on a radio a few hops away that was full of bodies.

On 60 **real processes** with radios of 125 and 500 kbit/s and a ceiling of 252, three runs each:

| p99, ms | 891f273 | Now, with that other work |
|---|---|---|
| 290 a second | 879, 778, 736 | 557, 722, 799 |
| 380 a second | 1,898, 1,948, 2,011 | 765, 654, 744 |
| 290, and a friend is killed for 4 s at the peak (two runs) | 1,322, 1,301 | 816, 790 |

### What went wrong

Fifty senders of 16 kB then took 40 s where they had taken 27. The keeper found bodies by the datagram's count and tried eight, and all fifty had the same count.
A miss was also dear: the keeper reports nothing past it, so the friend seemed late, and its batches went to a third. With its memory cut to an eighth, a letter had 3.6 copies.
Now the check begins with the body's first byte, the node sends no patch for a body that the friend has likely forgotten, and a miss moves the deadlines and rests patches for 10 s.

## At the sender: enclosures

Here the copy comes first, and the datagram's key and header are not known yet. So each piece gets a pad of its own, whose key follows from the node's secret and the piece. The copy has it under that pad, as a patch.
The datagram has the same ciphertext, with the key inside its seal, and the friend fills it in from its disk. A piece that goes again goes whole, so a friend that has lost the copy costs one repeat.

| From a home with one link | Before | After |
|---|---|---|
| 60 kB at 32 kbit/s | 34.1 s, 135 kB | 19.9 s, 78 kB |
| Four of 64 kB at 64 kbit/s | 81 s, 646 kB | 43 s, 334 kB |
| Five of 700 bytes at 4.8 kbit/s | 16.9 s, 9.8 kB | 10.7 s, 6.0 kB |
| Eight of 300 bytes at 10 kbit/s | 6.5 s, 7.9 kB | 5.1 s, 6.1 kB |

An enclosure adds 36 bytes on every later hop, so for the mean letter on the coast it gains nothing. At first every friend on a thin link got such copies. Two more of 400 seeds that aim at links were then late, as
the mail often left by another friend. Now it takes a node's only link, and no link of under half that rate on the way. With the first of those conditions, the same 18 of the 400 are late as without enclosures.
In 120 others, one is no longer late, and one is newly so, across a link that loses half its packets.

## Not done

- A link whose rate is not set gets no enclosures, nor does a node with two thin links, a letter of an alert, or one that a trim or a restart has moved.
- The last piece of a letter with fields gets no patch at its destination.
- A short letter to a node still waits for the copy of a large one that this node is sending, since batches become safe in order.
