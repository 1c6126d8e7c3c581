# U2: a late mount shows handled mail again, if the node has caught up before

**How it showed.** Three large letters have no copy, as the friend is full. They are read. `data/` moves to a new disk, so the node catches up, with nothing lost.
Later it boots once before its disk is mounted, takes a letter, and is restarted with the disk. A reader with its cursor gets the three again, and mail that was
acknowledged comes back too. Two late mounts do the same. (C2, C3, C4)

**Cause.** What turns up in a hole is listed again, unless a cursor or an acknowledgement shows that it was seen. `feed.Parse` took no position of an earlier term for such
proof, and `Also` covered only one term. `passedOver` (inbox/late.go) counted only acknowledgements that are late themselves, or of the entry's own term.

**Fix.** A term notes since which term its holes have been missing. An acknowledgement or a cursor of a term before that is proof. A cursor is marked as unsure only if something before it was missing when it was given out.

**Cost.** A few bytes in the record of a term that has or had holes.

**A first try** wrote them in every term. Seed 1 of `TestAHurricaneOnStarvedProcessorsBreaksNoPromiseAndEndsCalm` then ended with a load of 0.67, against 0.45 before the faults, and failed.
It passes without those bytes. Why so few bytes tip it was not found, so that calm may be fragile.

**Tests.** `TestALateMountRepeatsNothingToACursorThatHasSeenACatchUp` and `TestALateMountUndoesNoAcknowledgementOfALaterTerm` failed before, and the script now holds in both cases on real processes.
`TestALateMountRepeatsNothingToACursorOfALaterTerm` and `TestTwoLateMountsRepeatNothing` are further cases, and `TestALateMountHidesNothingFromAReaderThatBeganWithoutTheDisk` guards against a loss.

That fix left an entry that was listed again twice, and a hole that is never filled. Listing again has since been replaced: see ra2-cursors-name-their-terms.md.
