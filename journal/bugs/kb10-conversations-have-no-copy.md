# KB10: a lost disk took the page's conversations

**Found by** the documents' own admission.

**Cause.** They are a file that friends have no copy of. The page could also miss a message that a program freed at once.

**Fixed in part.** The node enters what has arrived before it lets a program free it (`BeforeAck`). And the lines that tell what was sent are also notes in the mail log (`mail/annex`).
A line is written before its note and erased after it, so a note with no line always means a loss, and the book puts it back. That also mends damage and an old copy of the file.

| Option | Verdict |
|---|---|
| Copy the file as bytes | Each Remove would send up to 16 MiB over a radio again. Not built. |
| Notes of the received half too | Until it is freed the inbox has it. After that a note would undo the acknowledgement, whose job is to free room here and at friends (K10), and a busy clinic would copy each letter twice. Not built. |
| No limit on the notes | A catch-up fetches them before the node opens, and friends that are full lose mail. So they have 1 MiB, and a sixteenth of the room. |

**Open.** Freed messages, and sent ones past that limit, still go with the disk.

**Cost.** A message from the page crosses to the friends twice, and its 202 waits for one more copy. Erasing gives 503 while the node is closed.

**Tests.** `TestWhatWasSentFromThePageOutlivesTheDisk` on real processes, conversation/copies_test.go and annex_test.go. `TestAFreedMessageOutlivesItsDisk` is expected to fail.
`TestOpenMessagesAreBounded` now writes its lines, which it had only put in the book's memory.
