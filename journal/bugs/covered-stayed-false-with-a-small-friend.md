# `covered` stayed false with a small friend

**Found by** a fixer (a model): persons_emptied_mail_fills_a_friend_after_a_restart_alone failed in 4 of 11 runs.

**Cause.** The friend gave the node 1 MiB, and notes get a sixteenth of what is left. That is one photo. The next counted as past the share only if it would have fitted by itself. With one more letter at the friend, live or not yet trimmed, it would not. The node then waited for room that it would never use.

**Fix.** For that question, what the other notes hold is taken off the note's size, up to half of it. Which notes get copies has not changed.

**Rejected.** Calling every refused note past its share: `covered` would be true while a friend is full for a moment. A larger `copies_mib` in the script held 10 of 10, which only confirmed the cause.

**Wrong guess.** That the node kept an old figure for its friend's room.

**Test.** `TestAShareThatOneNoteHasSpentStaysSoAsItShrinksALittle`. The unchanged script held 12 of 12.

**Left.** With room for under 8 such photos, `covered` is still false.
