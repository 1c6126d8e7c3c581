# CA2: a corrected list keeps the old one's deadline

**How it showed.** Found by the tester t2-clients, on real processes. A second alert with the same key and a later deadline, and a cancel of the first, as the guide says. A home that was off got `expired` with 59 minutes left. An urgent second alert arrived unmarked.

**Cause.** The new alert took over the pending letter as it was.

**Fix.** A shared letter gets the later deadline, which is derived from the alerts at each start. An urgent alert that would share an ordinary letter is refused with `key_reused`. Making thousands of letters urgent at once would break the allowance that relays enforce, and a part of one may already have left.

**Cost.** That refusal is new.

**Test.** `TestASharedLetterHasTheLaterDeadline`, `TestAnUrgentAlertSharesNoOrdinaryLetterThatWaits`.
