# A letter to a role waited out its deadline after its sender's lost disk (KS2, KC3)

**Found by** the search, in 1,938 of 174,911 letters, and in about a third of the real storms with a lost disk.

**Cause.** Once any later letter was with any member, the letter in doubt was given up for all of them, though order holds only at each.

**Fix.** The three rules that gave it up now each rule out one member: its last is higher, it has a later letter in doubt, or a later one has left for it. The letter goes to a member that is left, and is tied to that one.
The member whose return ends the poll is such a one, so new mail is kept from it for up to 5 s, and goes to the others meanwhile.

**The model** shows that the tie is needed (`stayPassed`), and broke my first draft. After an image, a letter that had gone back to the role had a higher number than a lost later one, so a lost last is now compared with its place.

**Tests.** `TestAPassedLetterGoesToAMemberThatHasNothingLater`, no longer expected to fail. `TestALetterInDoubtHoldsUpNoNewMailAndGoesIfItsKeyIsRepeated` asserted the bug, and now has later mail at every member.
The judges of the search and the storms excuse a wait only if every member may have had later mail.

**Left.** A member's last does not say whether that letter was to the role, and a lost one may lie below it. So mail to its own name rules it out too, if that came before the sender's last start. The letter then fails truly at its deadline.
