# "Safe to switch off" was false (PG16)

**Found by** the tester of the page, in Chromium on real nodes. Another message was not carried.

**Cause.** The words went by one message.

**Fix.** They go by the whole outbox, and name the time left. A settled message keeps no record of its wish for couriers, so the browser notes each that it sees, and "Send again" repeats it. A browser that never saw it says to ask again.

**Test.** `couriers.test.js`.
