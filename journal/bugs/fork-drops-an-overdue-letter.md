# A fork dropped a letter that was then called delivered

**Found by** the model's `random/built-forgets-fork`, when the fixer `states` ran all its walks.

**How it showed.** The lost branch took a letter, whose deadline then passed. The node came back on an image and took the next. The catch-up dropped the first, and its sender was told `taken`.

**Cause.** An entry was dropped whenever the other branch's last had reached it, on the grounds that this had stopped or freed it. But a sender also passes an overdue letter.

**Fix.** It is dropped only if the other branch has refused it, or was told that it is settled.

**Tests.** `TestALetterThatTheOtherBranchOnlyPassedIsListedIfItIsCalledTaken`, and `without/keep-overdue` in the model.

**Cost.** A reader that has read on the image gets that letter after the later one, which harms less than its loss. The random run now has no deadlines, and another has them. That one checks order and loss for every letter but one whose deadline has passed.

**What is left.** A cancel and a later letter from before the rollback may both reach the image, while the sender has heard `taken` (`limit/fork-and-late-packet`). They would have to be on their way throughout the restore.
