# KB25, KA27: a full destination could not write many refusals

- **Found by** the fault search, seed 30006885: 30,000 letters stay `unconfirmed` until the disk is freed. There are two causes.
- **Fixed.** Only a new record lets settled verdicts be forgotten, and there was no room for that record. Nor was the log trimmed until 64 KiB of it had died, which is more than may fit.
  Now a refusal that frees four verdicts is written however full the disk is, and a small log in that state is trimmed sooner. `TestAFullDiskGoesOnRefusingAsItsSenderSettles` failed before.
- **Left.** In the seed, by reading, an earlier letter waits for room, so no later verdict may be forgotten. Each takes about 43 bytes. `TestAFullDiskGoesOnRefusingBehindALetterThatWaitsForRoom` shows it.
- **Tried.** Letting refusals use half the reserve took the seed from 938 settled letters to 4,239, and left less for trims, so it was undone. One refusal for a range of letters would cure it, and needs a new request.
- **Still open.** A crowded destination now has its senders settle sooner, but that cannot pass a letter that waits. Two more ways were only reasoned. Dropping the refusal of a letter that never left, once its
  outcome is safe, lets an image of the sender deliver a letter that was `expired`. A settled range in the request and in the verdict's record is sound, and was not built for lack of time.
- **Also only reasoned.** The sender could expire letters that never left by its own friends' word, as an alert does. That gives a false `expired` for a repeated key which it has forgotten, and thousands of outcomes make it forget.
  Taking the waiting letter into the reserve helps only if no second one waits, and otherwise leaves less room for refusals.
- **Fixed since** by [packing the verdicts](ka27-verdicts-were-kept-whole.md).
