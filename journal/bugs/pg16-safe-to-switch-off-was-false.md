# "Safe to switch off" was false (PG16)

**Found by** the tester of the page, in Chromium on real nodes. Another message was not carried.

**Cause.** The words went by one message.

**Fix.** They go by the whole outbox, and name the time left. "Send again" says to ask for couriers again, since a settled message keeps no record of that wish.

**Test.** `couriers.test.js`.
