# Volunteers who enrol homes

**Problem.** A second person could enrol homes only with a copy of the root key. That copy could also revoke any name, and two copies [gave one name twice](two-keys-for-a-name.md).

## Where the delegation travels

| Option | A certificate of `cape-17` | Why not |
|---|---|---|
| A chain in each certificate | 136 + about 110 bytes | It is in every record, first datagram and beacon. The longest datagram already fills a packet with today's certificate. Not built. |
| The volunteer's number in it | 136 + 2 | Every decoder of 0c78beb7 would fail on the form, so its books would stop copying pages with such a record. Not built. |
| **Nothing in it** | **136** | A node must have the delegation first. It finds that by the name's prefix. |

The last has a cost only if a node can meet a certificate before the delegation. So the lines that people hand over (the certificate and the card) carry it, about 110 bytes, and a node gossips what is on
its cards. The delegation then travels ahead of the home's first record, even if nobody announces it. A node that has lost it refuses the home as it would a forger, and the sender tries again.

0c78beb7 reads such a certificate, and finds its signature wrong. On real processes its other mail went on, and the volunteer's home was reached once the nodes were upgraded. It passes no delegation on, and no
withdrawal: that is why the manual says to upgrade first.

## What a withdrawal keeps

Nodes have no clock to trust, and a thief of her key writes any date or serial number that he likes. So "all before today" cannot be checked, and the withdrawal has to list what stays.

- **Names alone** would let the thief give a listed name to his own keys. So her list has the certificates, in comment lines, and still serves as a list of names.
- **A notice for each home** needs no new form, but takes over 200 bytes a home, and a network may have 8,192.
- **A Merkle root** needs a proof in each certificate, and so a visit to each home.
- **12 bytes of a hash for each home** was built: 14 with the signatures. The hash is salted at the withdrawal. Unsalted, the volunteer could find two certificates with one hash in 2^48 tries, list one and use the other later.

A list of 500 homes does not fit a packet. Each part covers a range of hashes and holds by itself, so no order of arrival shuts out a listed home, even for a moment. Two withdrawals of one key keep what either keeps.
So an authority that has gone back to a backup does no harm by withdrawing again, and a home that was forgotten can be let back in. The price is that a home which one withdrawal has kept can only be revoked by name.

A withdrawn set is not delegated again while any name in it is given: the successor could give those names a second time.

The office at first gave a shut-out name as any other. On real processes, nodes that had exchanged mail with the old keys then took none from the new: a pin yields only to a notice about the name, and mail tells keys apart only by their generations.
So such a name needs `--replace`, and begins at generation 1. That is not automatic, since each takes one of the 8,192 notices.

### `--replace` on a left-out home's own request

The office cannot tell that request from a new node's. On real processes, the home took the certificate, and then refused to start: its store was of generation 0. So did one that only heard the notice.

| Option | Verdict |
|---|---|
| Carry a store into the next generation | Every letter and copy is numbered in the old one. Not built. |
| Start it with an empty `data/` | It worked on real processes, but loses the unread mail. |
| **`join` refuses, and the import of the home's card mends the office's record** | Chosen. The home keeps its keys and its mail, if nobody has announced the certificate. If somebody has, it starts, shows its mail, and warns until it has new keys. |

### A name that her key gave twice

A node that has exchanged mail with the home that is now shut out is pinned to that. It warned once it met the listed home, but that one saw only its letters fail, as "never left".

| Option | Verdict |
|---|---|
| Move the pin to the listed home | Both homes' letters are numbered in generation 0. A friend's card does just this, and on real processes none of 20 letters then got through, with no warning. None was called delivered. Which rule holds them was not traced. |
| Keep the conflict open after the withdrawal | The thief could then bar any listed name for good. |
| **The node tells the listed home, by a flag on a datagram** | Chosen. Both ends warn, and new keys mend it. The flag proves nothing, so the warning names who sent it. |

A node that has made the listed home its friend pins that with its next letter to it, and so forgets the warning at its next restart.

## One form for the rest

Roles and the right to ask how nodes are needed signed words too. All are decrees, with one gossip and one place in the file of notices. Nodes pass on kinds that they do not know, so the next needs no upgrade of the nodes between.
Decrees are not in the log, since a node needs them to relay before its store is open.

## What a volunteer can still do

Like any member that lies, she can stop mail: she can give one of her own names twice, or search for a name in her set with another's short ID. Neither gets her another's mail. Withdrawing her ends both, but a name that she gave twice may also need new keys.
