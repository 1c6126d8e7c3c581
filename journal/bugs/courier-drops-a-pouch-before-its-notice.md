# A courier deleted a letter that came before its sender's notice

**Found by** a tester, on real processes. A home had new keys, or a new volunteer's certificate. Its pouch crossed the clinic's radio ahead of the notice, and never arrived while the home was off.

**Cause.** Every parcel that did not open was declined for good. So were receipts.

**Fix.** One whose keys are not trusted is declined for now. Old keys and unknown newer ones look alike, so a courier may offer a parcel of revoked keys for its 7 days, in the end once an hour.

**Test.** `TestAParcelOfKeysThatAreNotTrustedMayComeAgain`.

The same tester found two ways for carried mail to be late, which are listed and were not tried. A courier moves one parcel at a time, as 0.7 keeps one transfer for each peer. And a closed mailbox answers no offer, so the courier backs off as from a silent node.
