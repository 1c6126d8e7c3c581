# Three guesses about data/ become proofs

**The problem.** Three known wrong answers had one shape. The node judged its `data/` by what usually goes with the truth: the shape of the mounts, the times of files, or a sign that is usually removed.
Each had been patched more than once, and each patch left a case open.

`internal/lab/signmodel` checks the three rules in every state of a small system. All hold, in 0.1 s.

| Rule | States | The shortest history without it |
|---|---|---|
| A mount is the disk only if it carries the token | 7,673 | Confirm a letter on one mount, kill, start on another: the node opens without it. |
| The mount on which the node does without its disk gets the token | 7,673 | The node cannot tell that mount from the bare `data/`. |
| A node that cannot remove `data.stopped` writes nothing | 2,096 | Stop, copy, run with the folder read-only, put the copy back: it passes for the latest. |
| A store of format 1 needs proof of its owner | 33 | Write a stranger's store over the node's own. |

## The disk's token

891f273 noted where the disk's mount and its device began, and called the disk absent if either began higher up. An empty mount point of a third device, bound to `data/`, begins in the same place.

| Option | Result |
|---|---|
| One identity for the store, ignoring mounts (a prototype) | An emptied `data/` looks like a late disk. Nodes stayed closed, and the three fault scripts that were tried stopped in their set-up. |
| A token file alone (a prototype) | It ends the bug. Six tests of the folder failed. Four mounted a new, empty disk to play "the disk returns", which is the bug itself. |
| The same, if the owner empties the disk (reasoned) | The token goes too, so the documented remedy for an old image would make the disk absent. |
| The identity of the directory alone (reasoned) | FAT and overlays have none, and a copy to a larger disk loses it. |
| **The token, or the very directory that held it** | Built. Either is a proof, and each covers the other's gap. |

A copy of the disk gets a new token, or the original could later pass for it. Deleted: the search for where a mount begins, its comparison, and three special cases for links and covered mount points.

**At the upgrade** no disk has a token. The first plan was to trust whatever is mounted once, which keeps the bug for that start. But the store has a better proof: its stamp is in `data.mark`.
So a folder that expects a disk takes no mount for it until it finds there the store that it last ran on. That needs no code for the upgrade, and also mends a lost token.
From format 2, an empty mount that nobody has emptied is awaited. From e73af8b nothing outside `data/` was ever written, so an empty mount is taken for an emptied disk.

**Prices.** A replacement disk needs the owner's word if friends may lack something. And if a disk is mounted over a mount on which the node has run, the node knows only that it is elsewhere, not which of the two is the real disk. It waits as before, and its status names both remedies.

**Two wrong turns.** The token was first noted as text in the folder. A folder whose disk was full at the upgrade could then never know its data disk, so now a file's name holds it.
And the first draft let any store with no suspicion take the disk's place. A stand-in has none at its second start if the folder has no mark, so the disk would have been forgotten. The mark must name the store.

## A store of format 1

Its file times said whether it had been moved in. `cat theirs > ours` leaves the right times. Now the proof is the node's own notes to itself, a friend's copy, or `data-is-mine`. About 50 lines and `store-1.moved` are gone.
The price is that the first node of a town to leave e73af8b stays closed until a friend follows. It had no link until then anyway.

`TestTheCopyOfAFriendThatWasNotAskedIsConvertedWhenItComes` failed with the rule, and the prototype left that untraced. The reader got the 17 old messages that it should, and then three more.
Those were the shelter's unsent letters. The only friend with the shelter's copy is off for the first half of the test, so the shelter now waited, and its letters came after the reader had counted. Nothing was wrong.
The test now has the shelter's owner vouch, and asserts what it did.

## The sign of a stop

`data.stopped` lets a copy of `data/` count as whole. Deleting the sign was tried: two friends that move to new disks in order then stay closed. So it stays, and its removal is a step of securing the store, which comes before every write.
The test mounts the folder read-only around a writable `data/`. No segment changes, an offer is refused with the file's name, and waiting mail arrives once the folder is mounted for writing.
