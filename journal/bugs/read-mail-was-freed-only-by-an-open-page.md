# A person's read mail was freed only while her page was open

**Found by** reading.

**How it showed.** Read mail took up to half of her inbox for good once she had closed the page, and new mail had only the rest.

**Cause.** The page acknowledged it, and only while it saw the inbox over half full.

**Fix.** The page tells the node once that it may do so in its place (`ack-read?later=true`). A file beside her conversations remembers that.

**Rejected.** Freeing whatever is marked as read needs no new parameter. But a program that marks messages, and reads the inbox with no name, would lose mail that nobody had acknowledged (C4). Acknowledging at once would put all read mail under the smaller budget for copies of history.

**Test.** `TestAPersonsReadMailMakesRoomWhileHerPageIsClosed`.
