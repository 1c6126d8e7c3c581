# A friend's bad disk stopped a sound node's mail (F38)

**Found by** the testers `disks` and `record`, with six scripts.

**How it showed.** Behind a hub whose disk was read-only, full or hung, no mail could be read, nothing expired and no catch-up ended. There was no warning.

**Cause.** Each of those needs a friend to sync a mark or a term. Silence was timed by what the friend received, and not by what it synced.

**Fix.** A keeper that cannot write, or whose write has taken 15 s, takes no batch and keeps its label in memory until it can (`keeper/failing.go`). That is enough for a catch-up and for `expired`. A full one first writes that it admits a loss, and then takes safe marks too, so mail can be read behind it. The owner times silence from the moment that a friend has all of its oldest request. The status names such friends, and warns.

**Undone (Y1).** At first a read-only keeper took safe marks in memory too, and all six scripts held. The tester `t-fix-copies` then showed a double and a false `expired`: a letter is read, its node loses its disk, and a reboot mends the friend and forgets the mark. A friend that was rebooted is the same whether or not it had such a mark, and to doubt after every reboot would make mail `unknown` in every blackout. A wrong answer is worse than a wait, so that part is gone.

**The sender as the witness.** A node whose friends all say that they can store nothing gives a blank receipt in each answer. The sender stores it with the letter's era, before the letter leaves, and every copy shows it.
Only such letters are taken, and they are safe with no friend. After a lost disk the receipt shows that the letter may have been read, so it is taken again under its old key, or is `unknown`.
This costs no further round trip, but for the letters that were on their way as the fault began. Senders on 843aa44 still wait.

`search --aim disks` is new, and found three faults before this landed:

- A catch-up behind such a friend made everything on the disk safe, with a term that was only in the friend's memory. That was Y1 again, and was there before (seed 183). Verdicts that were never safe and have no copy are now ignored.
- A sender's proof of a last that was lost made the node catch up again, in doubt, a minute later (2780). Such a proof is now good for one term, and the sender is told to forget that last.
- A hung hub took 15 s to say so to each end in turn (1871). The second now takes 1 s.

The model found a fourth: a copy that lay past such a hole became safe with no receipt, and was taken twice after a loss (`without/witness-past-hole`).

**Two promises.** A letter has left and is cancelled, and its refusal is on one disk. In one history that disk lasts. In the other it is lost, the friend is rebooted, and a late copy of the letter is taken.
`expired` is false in the second, so it comes late in the first: a letter that never left does expire, and [so do most others now](ka26-a-refusal-that-no-friend-can-store.md).

**Still open.** Each has a test that is expected to fail.

- A cursor that moved only in a term which a friend had in memory starts again if the log had a hole: [f38-forgotten-term.md](f38-forgotten-term.md).
- An entry that was written before the fault was known waits for its sender's receipt, and later ones wait behind it. Say that later ones pass it, a hung write yet puts it at the friend, and the disk is lost.
  In one history the sender came back just before that, and the entry was shown. In the other it never was. The disks and the cursor are the same, so it is either repeated or `delivered` unseen.
  To show it with no receipt is Y1. It waits, which harms less. Receipts did not cause this: without them all mail waits there.
  A cursor could tell the two apart if later entries were listed in its second series. They would still get no answer until that entry is safe, so only one window of each sender would pass. That was not built.
- A letter has a copy, and then leaves while no friend of its sender can store the note of that. The sender loses its disk, and the destination every copy. No disk then differs from a history in which the letter never left,
  so it is sent again and arrives twice. Holding it would stop all mail behind a read-only hub, and `unknown` after each lost disk would fail letters that never left. The same goes for a receipt that is lost with its sender's disk.
  In the model (`limit/late-blank`) it also goes for a copy that left with no receipt, and that a paused relay hands over only after the destination's catch-up.

Seed 7800282 of `search --aim disks` is of that kind, and also gives a false `expired`. The letters have no copy, the sender's disk is damaged so that they outlive their notes, and the destination is wiped.
Holding letters that have a copy would not prevent it. The sender could see the hole here, though not on a disk that was copied back. It could ask the destination for `unknown` if that has caught up since, which needs a new field and was not built.

**Tried for that double, and taken out.** A letter that has a copy was held while no friend could store its note. That leaves nothing to repeat. But a hub then need only turn read-only while a letter waits
for a name that is off: neither it nor a later letter to that name arrived in ten minutes, with the name up and no disk lost. Nor does it close the double. A failure shows only when a write fails, and that
write may have reached the disk, so the first letter after each failure would have to wait too, which is F38 again. The double needs that failure and a lost disk at both ends before it is mended, and the repeat
has the same id. So the old bug was worse, and the fix stays. `TestALetterThatHasACopyLeavesThoughItsNoteCanGetNone` keeps that side.

**Tests.** `TestAFriendThatCannotWriteStopsNothing`, `internal/node/receipts_test.go`, `TestNoLetterIsReadOnAMarkThatARestartCanHide`, `TestAKeeperWhoseWriteHangsAnswersAndTakesNoSafeMark`, `TestAFriendThatTakesBatchesAndSyncsNoneFallsSilent`.
