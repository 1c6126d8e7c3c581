# A cursor was not told of a forgotten outcome

**Found by** the search: `flood` 3000500065, where a message never had an outcome.

**Cause.** A half-open node had more new outcomes than it remembers. Once whole, it forgot at once an older one that the cursor had yet to get. `missed` came only with a page that listed something, and this cursor had had all the rest. So it moved on in silence.

**Fix.** An empty page says `missed` too, if it takes the cursor past the gap. It can now say so needlessly, if the cursor has had all that was forgotten while half open.

**Left open.** The outcome itself is still forgotten. Keeping it would take room that the small disk was not promised to have, and was not tried.

**Test.** `TestACursorIsToldOfAnOlderOutcomeThatIsForgottenAsTheNodeBecomesWhole`.
