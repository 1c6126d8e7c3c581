# A purged letter whose outcome is lost fails early

**Found by** seed 2689 of `search --aim apps`. It is still open.

**Cause.** A purge takes the body from a settled letter once its outcome has a copy. If damage then takes the outcome and spares the letter, and the copy is lost too, the node finds a letter that it cannot send. It lets that lapse, so the letter is `unconfirmed` before its deadline.
The destination's answer still makes it `delivered`.

| Option, all only reasoned | Why not |
|---|---|
| Keep it `pending`, and only ask about it | It is a third way to be stopped, which cancels, trims, twins and couriers would each have to know. |
| Call it `unknown` at once | That is final, where the destination can mostly say `delivered`. |
| Have the purge write the outcome in the letter's place | It removes the class, and is the one to try. But an outcome with two records looks like one of a fork, which cursors and restarts treat apart. |

**Test.** `TestAPurgedLetterWhoseOutcomeIsLostDoesNotFailBeforeItsDeadline` is expected to fail. It passes if settled letters are never purged.
