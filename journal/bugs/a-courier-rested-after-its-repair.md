# A courier went on resting after its disk was mended

**Found by** a tester, with `courier_rests_long_after_a_repair`.

**Cause.** A receipt that a courier declines comes again only after the pouch does. The rest between those visits doubles up to an hour.

**Fix.** The courier notes each such receipt, and ends the pouch's rest within 5 s of having room for it.

**Not taken.** Having the destination keep the receipt on offer. Any member could then fill its memory for an hour.

**Test.** `TestACourierFetchesAReceiptSoonAfterItsDiskIsMended`.
