# U2: a late mount shows handled mail again, if the node has caught up before

**How it showed.** Three large letters have no copy, as the friend is full. They are read. `data/` moves to a new disk, so the node catches up, with nothing lost.
Later it boots once before its disk is mounted, takes a letter, and is restarted with the disk. A reader with its cursor gets the three again, and mail that was
acknowledged comes back too. Two late mounts do the same. (C2, C3, C4)

**Cause.** What turns up in a hole is listed again, unless a cursor or an acknowledgement shows that it was seen. `feed.Parse` takes no position of an earlier term for such
proof, and `Also` covers only one term. `passedOver` (inbox/late.go) counts only acknowledgements that are late themselves, or of the entry's own term.

**Tests.** `TestALateMountRepeatsNothingToACursorThatHasSeenACatchUp`, `TestALateMountUndoesNoAcknowledgementOfALaterTerm`. The bug is open.
