# A carried letter was `expired`, though it had been read or still arrived (F68, KL26, KJ5)

**Found by** a tester, with `kl26_image_alone_calls_a_read_letter_expired` and `kj5_expired_letter_arrives_after_an_image`. Each takes one image, and a friend that was added or removed since.

**Cause.** The destination's refusal settled the letter, while a courier that was off had its receipt or its body. An image knows neither that it took the letter nor that it refused it.

**Fix.** The sender takes such a refusal as not yet final, and withdraws the pouches. It is final once each courier has agreed. A courier agrees only after it has handed over any receipt.
A receipt that then says "taken" gives `unknown`, as after any fork. A refusal that comes by courier waits only for those that may still deliver a cancelled letter.

**Tests.** `TestACarriedLetterExpiresOnlyOnceItsCouriersHaveHadTheirSay`. `TestAStalePouchDoesNoHarm` demanded KJ5's `expired`, and now demands `unconfirmed` until the courier is back. The models were not changed.

**Cost.** With no image at all, a failed letter stays `unconfirmed` while one of its couriers is away. The judge does not know of that wait, and calls 6 of 1,500 seeds of `search --aim couriers --from 77001000` late.
Shrunk, each settles within 6 s of its courier's return.

**What it leaves.** A false `expired` after an image still follows if:

- the courier loses its disk too (`FAULT_CASE=stated`), is removed, or is silent for a week;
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
