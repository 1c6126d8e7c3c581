# KB41: a message's state is unavailable for some seconds after a restart

- **Found by** the audit, seeds 48211 and 66107: see [audit-of-version-3.md](../audit-of-version-3.md). (T1)
- **Cause.** The node has an outcome on its disk that no friend is yet known to hold. An earlier boot may have shown it, so `unconfirmed` could be a step back. Or none did, and a lost disk could take it back if it is shown now.
- **Open.** These ways were reasoned, and none was built.

| Way | Why not |
|---|---|
| Show either state at the deadline. | It turns a 503 of some seconds into a state that can change. |
| Copy the outcome ahead of other batches. | In the audit it waited behind one batch of 64 KiB, which cannot be passed. Nor does it help while friends' disks hang. |
| Write a note before any outcome is shown. | That is a cure. It costs one more sync for each outcome, and a disk that fails could then show none that it has. |

- **Test.** `TestAFailureIsShownOnTimeAfterARestart` is expected to fail.
- **Why no attempt was made.** The only cure adds a record and a sync to every outcome, and stops a failing disk from showing those that it has. That is more harm than a 503 of some seconds, which loses nothing and says nothing false.
