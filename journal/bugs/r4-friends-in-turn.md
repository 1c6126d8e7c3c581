# A catch-up needed all friends up together (R4)

**Found by** the tester `t-record`. A node whose two friends were on in turn never opened.

**Cause.** A friend that restarted before it had stored the new term made the catch-up throw away all answers.

**Fix.** The choice stands if that friend's next answer adds nothing to the evidence.

**Tests.** `TestANodeCatchesUpFromFriendsThatAreOnInTurn`, `TestAFriendThatRestartsBeforeItHasTheTermUndoesTheChoiceOnlyWithNews`. The script opens in the third turn. It cost nothing.
