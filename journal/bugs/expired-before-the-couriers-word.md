# A carried letter was `expired`, though it had been read or still arrived (F68, KL26, KJ5)

**Found by** a tester, with `kl26_image_alone_calls_a_read_letter_expired` and `kj5_expired_letter_arrives_after_an_image`. Each takes one image, and a friend that was added or removed since.

**Cause.** The destination's refusal settled the letter, while a courier that was off had its receipt or its body. An image knows neither that it took the letter nor that it refused it.

**Fix.** The sender takes such a refusal as not yet final, and withdraws the pouches. It is final once each courier has agreed. A courier agrees only after it has handed over any receipt.
A receipt that then says "taken" gives `unknown`, as after any fork. A refusal that comes by courier waits only for those that may still deliver a cancelled letter.

**Tests.** `TestACarriedLetterExpiresOnlyOnceItsCouriersHaveHadTheirSay`. `TestAStalePouchDoesNoHarm` demanded KJ5's `expired`, and now demands `unconfirmed` until the courier is back. The models were not changed.

**Cost.** With no image at all, a failed letter stays `unconfirmed` while one of its couriers is away. The judge does not know of that wait, and calls 6 of 1,500 seeds of `search --aim couriers --from 77001000` late.
Shrunk, each settles within 6 s of its courier's return.

**What it leaves.** A false `expired` after an image still follows if:

- the courier is removed, or is silent for a week;
- it loses its disk too, and either the image has no friend that did, or one of its friends stayed on out of reach;
- only a second courier, to which the first handed the pouch, has it or its receipt;
- the ends never meet, and one courier brings the refusal while another has the receipt;
- the destination is short of room for verdicts, or 10,000 letters have followed;
- the letter went directly, and only a friend that is newer than the image has its entry.

## A letter waited for a courier that never had it

**Found by** a tester: `failed_letter_waits_for_a_courier_that_never_had_it`. A neighbour took one letter and went off. The next stayed `unconfirmed`, and named the neighbour as its courier.

**Cause.** The sender waited for every courier with any pouch for that name.

**Fix.** Before a pouch goes to a courier, its highest number is stored with that courier. A later letter neither waits for it nor names it. The number that the courier has confirmed would not do: it may have a newer pouch whose answer was lost.

**Test.** `TestAFailedLetterWaitsForNoCourierThatNeverHadIt`.

**Left.** Letters still wait for each courier that 9ca07a8 recorded, or whose record a lost disk may have taken.

## The courier had lost its disk too

**Found by** the same tester, with `FAULT_CASE=stated`. The courier had lost the receipt, and agreed.

**Fix.** A courier's replies name its last blind catch-up, and the sender stores that. If it changes, that courier's word is void for the letters that it had.
A refusal says how long the destination has run, and whether a friend has lost its copies while none stayed on through that start. If all three meet, the letter is `unknown`.

**Test.** `TestLimitImageAndFaultACarriedLetterIsUnknownIfItsReceiptMayBeLost` plays both pasts: the letter was read and the image put back, or the destination was only off. Every disk is the same in both.

**Cost.** The second past is `unknown` too, which is a new cause of that state. The search's judge was not told of it, and objects to 77001023 and 77001675 of the 1,500 seeds above.

**Wrong guess.** Without the condition that a friend of the destination has lost its copies, one lost disk at any courier and a blackout were enough for `unknown`.

## The wait was wider than it need be

**Found by** the search, and by [a second reading](second-reading-of-changed-checks.md).

**Cause.** A courier that had agreed counted as a holder again once it took the next pouch, which has only the cancel. And the sender waited though the destination had never restarted.

**Fix.** A courier has had its say once it has taken a pouch without the body, and holds no receipt. Nobody is waited for if the letter is overdue and the destination has run since before it was written.

**Tests.** `TestNoImageMakesExpiredFalseUnlessARuleIsLeftOut` in the model, `TestARefusalWaitsForNoCourierThatHasHeardOfTheFailure` and `TestARefusalWaitsForNoCourierIfItsDestinationHasRunOnPastTheDeadline`.
`TestAFailedLetterWaitsForNoCourierThatNeverHadIt` demanded the needless wait. Its second courier now goes off before the letter fails.

**What is left is a limit.** Of 5 late seeds, 77002338 and 77002410 remain. The courier has been away since before the failure, and one of these holds:

- The destination has restarted. It was only off, and `expired` is due in 30 s. Or it befriended the courier, read the letter and was put back. Only the courier's disk differs.
- The letter has time left. The courier never returns, and `expired` is due. Or the destination is put back, and must then take the letter, as it would one that was never cancelled.

**Not taken.** Trusting a friend of the destination that stayed on. That would end most of the first kind, but `expired` would be false if the friend was cut off meanwhile.

## A third look at both

All six seeds were shrunk. No rule was changed.

- 77001675 and 931000034 are the pinned pasts: the courier and the destination's only friend have each lost a disk. To say `expired` would be false in the other.
- In 77001023 the courier's image lacks no receipt. To know that, it would have to show that the image is younger than the deadline, and all three nodes were off in between.
- In 77002338, 77002410 and 933000199 the destination has restarted, and the courier has been off since before the failure. That is the first limit above.
