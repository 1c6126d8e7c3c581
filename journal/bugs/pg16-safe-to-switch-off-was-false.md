# "Safe to switch off" was false (PG16)

**Found by** the tester of the page, in Chromium on real nodes. Another message was not carried.

**Cause.** The words went by one message.

**Fix.** They go by the whole outbox.

**Test.** `couriers.test.js`.
