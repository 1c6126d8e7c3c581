# A node dropped delivered, unread letters as it became whole (F135)

**Found by** a tester, on real processes. The sender had one failed letter from long before the loss, and cancelled another that was under way. Every unread letter between the two was dropped.

**Cause.** A claim names one run of abandoned numbers for each boot. The earlier letter lay below the last that was delivered, so the run spanned delivered ones.

**Fix.** A sender abandons nothing at or below its last. Version 0.7 still does, so the destination stores the claimed position with the run, and drops no entry up to it. A run that 0.7 has already stored has no position, and is believed.

**Tests.** `TestNoClaimAbandonsALetterBelowTheLastThatWasDelivered` and `TestNoClaimDropsAnEntryUpToItsOwnPosition`.

**Cost.** Up to 17 bytes in a rare record.
