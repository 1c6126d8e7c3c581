# `covered` left out the conversations, and a lost person's words had no reader

**Found by** reading. (A11, KL4, KA3)

**How it showed.** The status said `covered` while an erasure, a sent line or emptied mail still waited for room in the log. After a lost disk, what a person had sent stayed in notes that nobody read, if she herself did not come back.

**Cause.** `covered` asked only the log, which cannot know of a note that it has refused. The owner's book adopted only received lines.

**Fix.** Each open book tells the shelf whether it owes a note, and the status asks the shelf. An acknowledgement wakes a book that has read mail in the inbox, which would else look only every 20 s. The annex tells a note that has no room from one that is past the share of all notes. The second does not count, or a small node with a long history would never be covered. The owner's book also adopts sent messages with their outcomes, under her name.

**Test.** `TestWhatWaitsForRoomIsNotCovered`, `TestHistoryPastItsShareLeavesTheRestCovered` and `TestTheOwnerGetsWhatAMissingPersonHadFreedOrSent`.

**Cost.** `covered` comes up to a second later after a change to the conversations.
