# F25: the page erased or marked as read what nobody saw, and sent what was cancelled

**Found by** the tester `page`, in Chromium. Each row has a test in internal/page/browser/mishaps.test.js, which failed before the fix.

| Rows | Cause | Fix |
|---|---|---|
| 1 | Erase removed the file, and stopped the copying. | The page erases with `keep_unread`, which the node decides at that moment. The plain call stays as documented. |
| 2, 3, 4 | A message was read the moment that its last line crossed the screen. | Its beginning and its end must each rest there for seven ticks of 0.1 s. No tick comes while a question is open. |
| 5 | Send again took the place of Cancel under the finger. | The buttons rest for a second after a tap. |
| 6 | Empty the inbox freed unread mail, whose only copy was then in the book. | `ack-read` frees up to the first unread message. The node searches for that, since a cursor for each line would not cover files of earlier releases. |
| 7 | A draft went when the node answered, and its entry came only by the long poll. | A confirmed draft stays until the page has read the book again, which it does at once on a new call. |
| 8 | At its deadline the page cancelled a draft, and the node entered that as a cancel. | It waits 3 s, and the node enters a cancel only of what had not failed. |
| 9 | An alert's key was made when the tab opened, and shared through storage. | A key is made at the press, and kept only while that text has had no answer. A repeat says that it is one. |
| 10 | Change the name ignored the result of its cancel. | It waits up to 3 s for it, and sends nothing after `delivered`. |
| 11 | On 409 the page cancelled the draft. | It keeps offering, and the draft is entered after Start. |
| 12 | "Sent again" was read from the repeat's key, and from drafts that had stopped. | The node enters `again` for the first message. A stopped draft does not count. |

Row 13 is F22. The smaller finds were changed with no test of their own: the bar on a phone on its side, the result of Cancel under This node, text that another tab has sent, and Friends while the node is dead.

**Cost.** One unread message keeps all later ones in the inbox until it is read. The API has one more call, one more parameter and one more kind of entry. Older browser tests that left a message at once now let it rest.

**Open.** After a lost disk, removed and read messages that the inbox still has return as unread, and the sent half is gone (KB10). A flood of unread mail stops the copying (KB26). Neither was tried.
