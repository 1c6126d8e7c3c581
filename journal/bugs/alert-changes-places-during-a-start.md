# An alert and other mail to one name changed places during a start

**Found by** a tester, on real processes, in 5 rounds of 5. The home read "all clear" after "evacuate".

**Cause.** Calls waited for the start in three ways: offers in the mailbox, alerts for its opening, and the page's messages by polling.

**Fix.** A call that waits outside the node holds a place in one line, and later calls for its names wait behind it. The mailbox's own queue would not do, since the page's message also waits for its conversations to load.

**Test.** `alert_passes_the_pages_earlier_message_during_a_start.py`, and its case `later`.

**Cost.** An atomic load for a plain offer, while no alert or page's message is on its way in.
