# A repeat that the node has forgotten

## The problem

A node loses its disk, and its keepers are out of reach. A client repeats an offer under the same idempotency key. The node
can't tell that key from a new one. It gave a new id, and the message arrived twice. The outside check saw three such doubles.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Answer 503 to keyed offers until the history is complete | A client that keys every offer would be shut out for as long as the cut lasts. A new node looks like a wiped one. |
| A header that says "this is a repeat" | Plain clients would still get doubles. |
| Tell every friend of every key | Ten messages for each one. |
| Ask the destination before the 202 | It needs a timeout, and after that the same problem is back. |
| **Derive the id from the key, and let the destination drop a second copy** | It needs no history at the sender, and no round trip. |

It costs 16 bytes on the wire for a keyed message, and two small records at the destination. Those are not copied to keepers,
since they matter only if both ends lose a disk.

A twin that runs out of time must not be called `expired` if the first try arrived, so it asks first. That costs a round trip,
only for letters from a boot in doubt or recovered after one.

## What stays impossible

The first try expired, the client was told, and the node then lost that fact with its disk. A repeat is now delivered under
the same id. No other node ever knew of the first try.
