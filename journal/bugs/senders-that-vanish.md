# Senders that vanish pin their verdicts (the rest of F109)

- **Found by** reading, while fixing quiet senders. `TestASenderThatIsGoneForGoodPinsNoMemory` shows it, and is expected to fail.
- **Cause:** only a sender can say that it has its outcomes. A destination sees the same of one that has gone for good, and of one that missed the answers and will ask next year.
- **Still open.** These were reasoned, and not built:

| Design | Why not |
|---|---|
| Forget the verdicts of the longest quiet sender | If it returns, its letters are `unknown` for lack of room, which the promises rule out. |
| Move them to the table of ids, at 31 bytes each | That table forgets its oldest too, and they would push out keys. |
| Pack them in memory, for good | It gains a factor and gives no end. The disk still fills. |
| Refuse new mail past a share | Mail then stops for good, and sooner. |
