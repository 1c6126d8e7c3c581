# KB26: a flood of unread mail hides urgent mail from the page

**How it showed.** The docs admitted it. At 8 MiB of unread messages the book stops copying, so a later urgent message neither shows nor rings.

**Fix.** A full book goes on reading the inbox, and keeps in memory the start of each sender's newest urgent message. The page rings for those and shows them in its bar.

**Turned down.** Copying the urgent message ahead of the others puts a conversation out of order, and an erased one would return when the copying reached it.
Copying its sender's earlier mail with it needs a second pass over up to 128 MiB for each urgent message, at a sender's choice.

**Cost.** A full book reads the rest of the inbox once after each start, and holds up to 200 previews of 512 bytes. The bar stays until the copying reaches the message.

**What stays.** The page acknowledges nothing by itself, since a program is promised all the mail. So the inbox must be emptied now and then, which the README lists as a limit.

**Tests.** `TestUrgentMailShowsBehindAFlood`, `TestThePreviewsAreOfTheNewestSenders`, and "urgent mail shows behind a flood of unread mail" in a browser.
