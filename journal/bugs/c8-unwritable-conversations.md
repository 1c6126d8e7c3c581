# C8: conversations that could not be written stopped the page's mail

**Found by** the tester of the clients, in Chromium. The first message was delivered and said "Still sending", and the next was never offered.

**Cause.** The node answers 500 for a message that it took and could not enter, and the page repeated that draft before any later one.

**Fix.** After a 500 the page sends the draft as plain mail under the same key. Once the node has it, later drafts go first, and it is entered when that works. Answering 202 in the node would have lost the entry.

**Test.** "mail goes on while the conversations cannot be written", in mishaps.test.js. It costs one more call.
