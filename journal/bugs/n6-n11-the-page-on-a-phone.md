# The page on a phone: unseen text counted as read, and failures went unsaid (N6 to N11)

**Found** in Chromium at a phone's size, on real processes. `internal/page/browser/fingers.test.js` has a test of each.

| What happened | Cause | Fix |
|---|---|---|
| After a pinch, an urgent message off the screen counted as read. So did the middle of a long one after a reply. Erase then took them. | Only the first and last line were watched, and against the layout, not the screen. | The text is cut into tiles, and each must rest in the visual viewport. A long message has a button, or nobody could ever be done with 30,000 lines. |
| "Show 2 new messages" did nothing on a tall message. | It went to the message's top, where the reader already was. | It goes to the first tile that has not been read. |
| A double tap on a row cancelled a message. | Buttons rested after a tap on a button, but not after one on a link. | For a second after a tap on any link, a tap at the same spot presses nothing. That covers Send under the finger too. |
| A cancel that the node did not hear seemed to have worked. | The error was the general "does not answer", far from the message. | The message or alert itself says that it may not have been stopped, until it is. |
| Alerts said "No word from the node" on a closed node. | Any failed refresh counted as silence. | Only no answer does, and the section says why it is empty. |
| The Start screen hid urgent mail, and said that sent messages are missing. | Only the conversations looked at the inbox. The text was older than the copies of sent messages. | It reads the inbox, and names those whose urgent mail waits. |
| A search result opened elsewhere, an alert did not flag a mistyped name, and spaces were sent. | Not built. | The row names its message. An alert of up to 1,000 names lists those that the outbox has not found. Blank text is refused. |
