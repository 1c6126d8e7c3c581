# KB10: a lost disk takes the page's conversations

**Found by** the documents' own admission.

**Cause.** They are a file that friends have no copy of. The page could also miss a message that a program freed at once.

**Open.** That second half is mended: the node enters what has arrived before it lets a program free it (`BeforeAck`). The first has not been tried.
The sent half could go into the mail log as records of its own. That would take friends' room, whose lack is what loses mail, and an erasure could no longer finish on a node that is closed.

**Test.** `TestConversationsOutliveTheirDisk` is expected to fail.
