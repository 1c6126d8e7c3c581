# Two keys for one name

**Problem.** A copy of the authority's folder, made for a volunteer or as a backup, can give a name that the original has given too. On 24 real nodes, three senders reached each
of two homes called smith, all saw `delivered`, and nobody was warned. Worse, a sender took the key of whichever record it had last been given, so a letter that had left for one home could be sent again to the other.

## The proof

Two certificates with one name and different keys, both signed by the authority. No member can make that pair, and any node can check it, so it needs no trust in who passes it on.

A certificate has no generation, so a name's old and new certificates make such a pair too. A notice about the name therefore ends any conflict over it, and a node that has a notice takes none.
Notices go first on a link. A node that meets the pair before the notice only waits a moment longer.

## How it is found

| Where | Finds | Misses |
|---|---|---|
| A book gets a second record, by a hello or a fetch | Homes that register at any time, and towns that rejoin, since a line's stamp then differs from the book's record | One pair in 63, whose stamps are equal, if no anchor has had both records |
| A node is given a record, a datagram, a pouch or a friend's card with another key than it knows | Those that a clinic hears from both of | Names that nobody meets twice |
| A landmark is asked for a name that more than three pages list, and asks the nearest and the farthest of those for its record | The equal stamps | The first letter, which leaves before the answer. Homes whose anchors together are at most three. |

Simulated, on a grid of 36 nodes whose halves rejoin, with one and two groups: the books alone warned both homes within a minute for 196 of 200 pairs of keys. The other four were found within 30 s of a look-up.

A longer stamp would have been simpler, but 0c78beb7 computes the same one. Checking every name that is on four pages, unasked, would follow each heal at every landmark, as nodes that have just moved are on that many too.
So a landmark checks only names that are asked for, one in 10 s at most, and not over a thin or loaded way.

**Still open:** equal stamps in a network with three landmarks or fewer. With such keys, both homes of `two_homes_get_one_name` got a letter and nobody warned, in 8 of 8 runs.
That script drew its keys by chance, and so failed about once in 63 runs. It now draws until the stamps differ, and has the equal ones as an expected failure. A whole record in the first hello to each anchor should close the gap, at 135 bytes for each.

## How it spreads

By gossip, to every node. Only warning those who ask would miss a sender that has both the key and the address in its cache, and the conflict would be forgotten when one home goes off.
Conflicts have their own digest: in the notices' digest, they would make each session with 0c78beb7 differ. A network with none sends nothing, and one with a conflict sends a digest as a link comes up.
An idle grid of 25 sent no more than 2% more packets in 20 minutes with one (simulated).

Gossip stops at 0c78beb7, but directory messages pass through it. So an answer about the name carries the proof in place of a record, which also keeps both keys from an asker on 0c78beb7.

**A wrong guess:** that each anchor could warn its own member. The two homes' fields are one field, so an anchor's word goes to the nearer. With real processes and a friend on 0c78beb7 at each home, one home stayed unwarned in one of two runs.
Now every node that the field reaches tells it once, and five of five runs held.
Five were too few: 11 of 88 left a home unwarned. The one upgraded node beside it lay between the homes, and told the other. So a node tells by each link that leads uphill.
Sent together, the second warning was dropped as a repeat, and 3 of 29 runs still failed. One in each 10 s held in 72 of 72.

Conflicts are saved in the cache, like the keys in use. Every node has them, so friends bring back what one loses.

**A wrong guess:** that a node which has lost its cache has no key in use either, and so waits. The other home's datagram can come before the friend's gossip, and its key then counted as used. In 5 of 40 simulations of one lost disk, the waiting letter went to that home.
Now each conflict that concerns a node is a row in its log, and the log also says which keys it keeps to. That also spares it the wait. A node that was off when the conflict was found has no row, and 2 of 60 such runs still failed.
So a datagram that is only put by binds to no key, and a node that has just started hears no mail for 3 s once a friend shows conflicts that it lacks. Then 500 of 500 held, with up to 30% loss.

## A pin for each correspondent

Those rows need somebody to know of the conflict. Nobody does if the first home went off before the second was heard, and a friend on 0c78beb7 passes none on. A lost cache then still sent mail to the other home.
So the log has a pin for each name that the node has exchanged mail with: its ID and four bytes of its key. The office takes no other key for that name, warns when it meets one, and goes on looking for the first. A notice or a friend's card comes first.

| Where to keep it | Result |
|---|---|
| A row in a table, with the whole certificate | Reasoned. It would prove the conflict at once, but takes about 170 bytes a name, which is 7 MB after an alert to 40,000. |
| A field of the era's note, the outcome and the inbox's verdict | Reasoned. Every outcome would carry it, since any may be the one that a trim keeps. |
| A record of its own, in the batch of the first note or verdict | **Chosen.** It is 11 bytes, once, and needs no sync or packet of its own. A letter waits for its note, so it leaves only once its pin has a copy. |

With `ask_first = false`, a first letter can be bound before the key is found. Its note is then written again with the pin, which costs that one letter a round trip to a friend.
The keys in the cache of 0c78beb7 are pinned at the upgrade. If that cache is lost before, no disk knows which home it was.

A conflict's row at first had the certificate in use as well, so the log said twice which home it was. Now the row is only the proof, and a key that is in use when a conflict is found gets its pin then.
That costs one case. If three homes hold a name, the proof may lack the pinned one. After a lost cache the node then waits, with its warning, until the name is replaced.
A row that a failing disk refused used to wait for the next opening. It is now written as soon as the disk works.

**Two wrong guesses.** The inbox first wrote the pin after the entry. Patches take an entry to end its batch, so the first body from each name went back to its relay whole.
And the first test passed its check of the wrong home with no pins too: the first home's friend had its card, and so proved the conflict to all.

## What a node does

It keeps to a key that it has used, or that is on a friend's card. Otherwise it neither writes to the name nor hears it. Taking mail from either would mix two senders' numbers in one inbox, and would let whoever writes first get the mail that waits.
A sender that keeps to one key can be routed to the other home, which cannot open its datagrams. That is a wait, with a warning.

**Rejected: a notice of generation 0,** so that one home could keep its keys and its mail. Mail tells keys apart only by generation, so a letter that had left for the other home would be sent again to this one.
`--replace` with new keys gives the next generation, and such a letter is `unknown`. If the folder that lacks a home's keys replaces the name with those very keys, that home stays warned until it makes new ones.

**Not built:** the search does not draw namesakes, since its judges know one node for each name. `internal/node/conflicts_test.go` plays them in the simulator.
