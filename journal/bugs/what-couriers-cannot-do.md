# Five listed limits of couriers (KA66, KL17, KL18, KL30, KL47)

Readers of the manual listed these. None was changed.

| Id | What happens | Verdict | Test |
|---|---|---|---|
| KA66 | Couriers bring less than paths allow. | Traced, and no breach: the 35 s hold only if the destination's key is known. | `TestAFirstLetterFindsAKeyThatNoBookHas` has the case that works. |
| KL17 | A first pouch after its destination's blind catch-up takes two trips. | A true wait. The letter was read on a receipt that only its sender has, or it was not, and the destination cannot tell. Publishing the catch-up would spare only pouches that are sealed later, and was not built. | `TestLimitLostHistoryAPouchOfUnknownAgeTakesTwoTrips` |
| KL18 | A carried letter is `unknown` if its destination loses its history or its keys. | A true `unknown`. It was read just before the loss and no receipt got out, or it was not read. A courier's word that it never met the destination would let a liar cause a double. | `TestACarriedLetterIsUnknownIfItsDestinationLosesItsHistory` |
| KL30 | A courier's clock is set while it is off. | A friend that stayed on [now corrects it](friends-corrected-no-ages.md). With none, it is [a limit](../limits.md). | `TestLimitUnmeasuredTimeAtACourier` |
| KL47 | A courier that lies or has not heard delivers after a cancel. Mail waits behind mail with no courier. | No breach. The letter is `unconfirmed` meanwhile, and the outbox names a courier that has not heard. To pass earlier mail would break the order, and to carry it would be against its sender's wish. | `TestAStalePouchDoesNoHarm`, `TestMailThatDoesNotAskGoesToNoCourierAndIsNotPassed` |

**KA66's trace.** In the simulator, `voltmesh-lab hours --dark 0.5 --letters 500 --simulate 2m` on 1,000 nodes brought 53.8% with named couriers, where paths allow 58.6%.
A build that printed each letter's state showed 25 that paths would have brought. For each of them, the sender had said for part or all of its spell that it could not find the name's key.
12 of them also needed a meeting of a single tick, which is 30 s there. A piece of the network in which no node has that key cannot seal a letter for it.

**KL17 for a later pouch** is no breach either. The promises of 9ca07a8 (X41) say that "the first message after the destination's loss takes two trips", however long after. So no mechanism is added, and `TestAPouchFromAfterABlindCatchUpTakesOneTrip` stays an expected failure.
Its ends have never spoken, and every node has been off since. Only a new field in the name's record could tell the sender of the loss. A pouch's age rests on a courier's word or on dates, and a wrong one would give a double.
