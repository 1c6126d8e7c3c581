# The status named whom a guest wrote to

**Found by** a tester: `failed_to` showed it to any token with `metrics`, and the log had it too.

**Fix.** It is empty if a person wrote the latest letter that failed.

**Test.** `TestTheCountsNameNobodyWhomAPersonWroteTo`.

**Cost.** The owner must look in the outcomes for that name.
