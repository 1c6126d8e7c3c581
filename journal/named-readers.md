# Several readers of one inbox

An acknowledgement freed all up to its cursor. So two programs took each other's mail, and one person's unread letter would hold everybody's.

## The seam

Mail can now free single entries, and say which entries some cursors have all passed. It knows nothing of readers.
Freed entries at the front of the inbox move the old acknowledgement, so they have all that this had through forks, receipts and late disks.
The others are named in a record that no trim carries on. The log is trimmed from its front, so that outlives the entry, which is then dropped or carried without its body.
If lost disks take such a record and bring the entry back, it is listed again, and its readers' cursors skip it.

In the model, `ok/frees*` and `random/frees` hold. `without/free-only-that` loses a delivered letter, and `without/keep-free` shows a freed one again.

## Where a cursor lives

These were reasoned, and only the last was built.

| Place | Why it lost |
|---|---|
| A file in the folder | A lost disk forgets that a reader exists, and the next acknowledgement frees its mail. |
| A record of the inbox | People and forwarding would each add their policy to mail. |
| **A note in the annex, by a client that has no state** | |

The page's notes give way to mail when room is short. A reader's must not, or a full node could never acknowledge. So readers' notes are a class of their own.
A note's key is a hash of the name, and not a slot. Two branches of a fork would give one slot to two readers, and lose one.
At first only the later note counted if both branches moved one reader. A test then had it get again, after the catch-up, what it had acknowledged on the lost branch.
Now a note replaces only those that its log had. The annex keeps the last of each branch, and the reader has passed what either has.
A new key for each move would need no rule in the annex, but a hole could then keep the drop of the old note and lose the new one, and so the reader.

The note and the freeing are written in one step, so an acknowledgement still waits for one round of copies.

## Clients that give no name

If they always counted, a node with only named readers would never free anything. If they never counted, a new forwarder would take mail from the program that was there first.
So they are the reader `default` from their first acknowledgement, also one from before any reader had a name.
The node cannot tell who made an earlier acknowledgement. So `default` also appears if all named readers are removed after use and a new one comes. That only keeps mail, and the status names it.

A first read makes a reader, so a mistyped name keeps mail too. The status calls a reader stuck once a message has waited here for an hour. It goes by arrival and not by age, as mail can be days old when it comes.
