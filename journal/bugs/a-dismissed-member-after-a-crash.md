# The outbox gave a letter to its role, and a crash gave it to a dismissed member

- **Found by** the search's `roles`, seed 3500001457.
- **Showed as** a letter that waited for an `answer` with no `served_by` while its sender knew of the dismissal, and reached that member after the sender's restart.
- **Cause.** The note that binds a letter to a member was written, and the disk hung. The letter was taken back only in memory. The next boot must take a stored binding for a departure.
- **Fix.** The stored binding is the moment of leaving, as it already is in `rolemodel`, where the note and the departure are one step. From the binding until the departure, or until the taking back is on the disk, the outbox says `waiting_for: copies`. It no longer says that the letter is free when the disk may say otherwise.
- **What stays.** That member still gets the letter. Two histories leave the same disk: the letter left and was lost on its way, or the disk hung just before it would have left. In the first it must go to that member, as the manual promises. The notice may not be stored either, so the next boot need not know of the dismissal.
- **Only reasoned.** A replayed letter for a former member could be polled like one in doubt. Every member would have to answer, and it could then go only to one that has had no later letter. So after a plain restart most letters that had left for a former member would wait out their deadlines.
- **Test.** `TestALetterThatTheOutboxGivesToItsRoleGoesToNoDismissedMemberAfterACrash` hangs the disk at 30 moments. The judge is unchanged. **Cost:** none.
