# A key that its sender had forgotten arrived twice at a half-open node (F139, KS9)

**Found by** a tester, on real processes. An office forgot a key after 20,000 later outcomes, and repeated it. The clinic would have known it, but was half open.

**Cause.** Either end knows a repeat, and here neither could. The stamp did not help, as it stayed the same while outcomes were forgotten.

**Fix.** A sender that lacks keys sends a half-open node only provable first tries, also of alerts. Their cancels wait too, or a message that had arrived would be `expired`. [The decision](../half-open-only-adds.md#first-tries) has the rest, and why a restored home can now write to a half-open clinic.

**Tests.** `TestAForgottenKeyWaitsForItsHalfOpenDestination`, `TestTheCancelOfAForgottenKeyWaitsToo` and `TestASenderThatHasLostHistoryClaimsAfterItsNextReceipt`. The model's runs are `only-first-tries` and `receipt-since-gap`.

**Cost.** Such a sender's keys with no fresh stamp wait until the destination is whole, and so does the mail behind them. Its keyed letters take a byte more.
