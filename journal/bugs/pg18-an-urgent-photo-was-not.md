# An urgent photo went as ordinary mail (PG18)

**Found by** the tester of the page, in Chromium on real nodes. Its caption stayed behind.

**Cause.** The tick was not read.

**Fix.** The owner's photo is urgent. A person is told that hers cannot be, and both that the text goes by itself.

**Test.** `truth.test.js`.
