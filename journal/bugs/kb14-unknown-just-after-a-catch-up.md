# KB14: a letter that was offered just after a catch-up ended unknown

**Found by** the audit, seeds 529063, 740981 and 66107.

**Cause.** It was sent to the era in an old record, and clocks could not prove that it had left after the loss.

**Fix.** See [asking first](../f11-f12-asking-first.md).

**Test.** `TestMailForANameThatIsOffOutlastsItsLossWhateverBefallsTheSender`, and the script of KB14.
