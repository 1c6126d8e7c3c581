# A refused erasure took the friends' copies

**Seen.** On a full disk, removing a conversation gave 507 and left it on the page. After a lost disk its sent messages were gone.

**Cause.** An erasure drops the notes first, so that no line comes back from one. The rewrite of the file then lacked room.

| Option | Verdict |
|---|---|
| Put the notes back. | Not built: a full disk has no room for them. |
| Drop them last. | Not built: a failure in between leaves erased text at friends. |
| Drop them between the write and the rename. | Not built: the book stays locked while friends answer. |
| Write the new file aside first, and throw it away. | Chosen. The file is written twice. |

On real processes the sent messages now come back after a refused call and a lost disk. A disk that fills between the two writes still costs the copies.
