# KB12: a letter that was lost with all its disks got 404

**Found by** the audit, in any round.

**Cause.** An id with no record counted as never accepted.

**Fix.** It is now `failed`, `unknown`. The letter is still lost. See [F8](f8-images-and-lost-ids.md).

**Test.** `TestAnIDThatMayBeLostIsNotCalledUnheardOf`. `TestALetterOutlivesItsTwoKeepers` is expected to fail.
