# After an image, a letter to a role makes older mail fail early

- **Found by** the search's `roles`: seeds 8304906, 8305566 and 8308062 of about 7,000. It is open.
- **Shows as** a letter to a member's own name that fails as `unconfirmed` 150 s into a deadline of an hour.
- **Cause, from the trace.** The sender starts on an image while the friend with its later copies is off. A role's letter is handed to the member's queue and taken back. When the lost branch returns, its letter counts as passed, though nothing later arrived there.
- **Why it is no limit.** "An old image" allows an early failure, but the checker excuses one only if later mail did pass it. The checker is unchanged.
- **Test.** `TestSeedsThatAreKnownToFail/8304906`.
