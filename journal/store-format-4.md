# Format 4, and an old program on an empty disk

**The problem.** This version adds kinds of records. 891f273 skips a kind that it does not know, and its next trim drops it. If that record held a key or a refusal, a double or a false `expired` follows.
So 891f273 must never open a log of this version. It can meet one in two ways.

## On its own disk

`data/store-4.db` keeps it out, as `store-3.db` kept out the releases before. The file of format 3 is renamed, so the upgrade needs neither a block nor an inode.

## From its friends

A node loses its disk, and its owner installs the old package on the new one. Or an image from before the upgrade is put back, program and all. No file is left to refuse, and the catch-up fetches format 4's records.
891f273 cannot be changed, so the guard has to be something that it already obeys. The first three options are reasoned from its code.

| Option | What 891f273 then does |
|---|---|
| A sign outside `data/` | It reads none, except for an unknown setting. A restore or an image has none. |
| Seal new batches under another key | It calls each copy damaged, opens without the mail, and has friends drop it. That is worse than no guard. |
| A keeper remembers its owner's format, and ignores an older question | It waits, but only if a friend is upgraded. Its status blames that friend, and the owner may give it up. It needs a field in the question and one in the label. |
| **The sealed list of holders names one that does not exist** | It waits for that holder, also if all its friends run 891f273. |

The last was built. The entry is the words `an upgrade of its program`. The old status then reads "it waits for an upgrade of its program", and since that is no valid name, nobody can answer to it or give it up.
A catch-up changes nothing at friends before all have answered, so the upgrade loses nothing. It costs 26 bytes in each list, and 3 lines.

On real processes, with both friends on 891f273, the wiped node stayed closed with that status. Once upgraded it caught up with nothing lost (`TestTheLastReleaseDoesNotCatchUpWithThisFormat`).
The next format needs only other words, which this version will wait for in the same way.

## The fixture

Its story needs three letters that were taken and whose receipts never arrived. Earlier fixtures paused the destination while they were sent. That failed twice with 891f273, which asks a destination before it sends a body.
Waiting 400 ms in place of 50 was a wrong guess. Now `strace` holds the destination's sync back for a second while the sender is killed.
