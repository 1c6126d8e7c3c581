# What proves that a change is on a disk

**Problem.** After a failed sync, Linux goes on showing the change. Five calls answered their repeats from that view (F149), and three took a wait of 2 s for a sync (F150).

| Proof | Verdict |
|---|---|
| A second fsync, and a read past the page cache | This was the rule. A Btrfs that has aborted passes both. |
| Refusing every read-only file system | It would close a node whose owner has only mounted its disk read-only. |
| The options of the mount | **Taken.** A file system that has given up is `ro` under a mount that is `rw`, or says `emergency_ro`. A new process can see that too. |
| What the process saw of its own syncs | **Taken.** `store.Confirmed` goes to the next opening. It alone can tell a write whose records were synced from one that was cut off in memory. |
| Writing each folder change again in a repeat | A removal has nothing to write again, and each command would have to remember it. |
| One sync of the folder at the end of every edit | **Taken,** in `editing`. A file gets its name only after its own sync, so only names can be in doubt. |

**A wrong guess.** With all of that the Btrfs script still lost its message. An aborted Btrfs lists a folder as it was at its last commit, so the store saw the sign of the
system's earlier boot, and believed that all which it read came from the disk. A look-up by name does find the new sign.

**Waits.** A bulletin still leaves and shows after 2 s, since a warning must not wait for a disk. Its call goes on until the sender's file or a friend's has it, which takes a new
question between friends. Trusting a friend's acknowledgement, as before, proves only memory. Always answering `result_unknown` on a failed disk would have been simpler, but an office with a worn card could then never be told that a warning is safe.

**What still ends in a success with no disk.**

- A link that is newer than the process is traded if the folder and the log both refuse the write. Otherwise the owner of a failed machine has no page. It can work once more only if the node restarts and its disk is mended in the same boot.
- The sign of uncopied mail is given up after 20 s, as it is when its write fails. The mail itself is synced.

**Not covered.** ext4 with no journal may let a folder's second sync succeed after the first has failed. OpenWrt's init script still touches `data/` before the start, and nothing here could test a change to it.
The simulator's disk has no failed sync that leaves its record, so the store's own crash test plays these cases.
