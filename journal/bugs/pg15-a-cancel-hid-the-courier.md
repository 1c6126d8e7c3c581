# A cancel hid the courier (PG15)

**Found by** the tester of the page, in Chromium on real nodes. The courier later delivered the message.

**Cause.** Couriers were shown only for pending mail.

**Fix.** The page names those who may still deliver it, and says to stay on.

**Test.** `couriers.test.js`.
