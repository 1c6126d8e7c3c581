# C15: `inbox` printed nothing through a slow tunnel

**Found by** the tester of the clients: with 5 MiB waiting behind 128 kbit/s, every page outlasted the node's minute for an answer.

**Cause.** The command always asked for a whole page.

**Fix.** Once a page is cut short, it asks for one message at a time. The node's limit stays.

**Cost.** A reader whose page was cut by a restart also goes on singly, which is slower.

**Test.** `TestAnInboxIsReadThoughAWholePageTakesTooLong`.
