# PD4: an erasure that was refused is done at the next start

**Found by** a tester of the fix to QC5, which caused it, on real processes. (P7)

**Cause.** An erasure is noted before the file is changed. The note stayed if that failed, and the next sweep went by it.

**Fix.** The note is dropped again. If that fails too, the call gives that error, and the erasure may still be done.

**Cost.** A refused erasure waits for one more copy.

**Test.** `TestAnErasureThatWasRefusedIsNotDoneLater` failed before.
