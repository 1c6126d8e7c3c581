# A surveyed letter crashed a half-open node

**Found by** the search: `flood` 3500000938. A node with a small disk panicked on a nil pointer, 12 s after it was half open.

**Cause.** `SinceOld` times a record from before the loss by the latest old batch, and only stored batches counted. A node that is short of room reads its past without storing it. This one had stored none, and read a pending letter of its own. Alerts and renewals ask the same question.

**Fix.** A surveyed batch counts too.

**Test.** `TestALetterThatWasOnlySurveyedCanBeTimed`, which panics without the fix. **Cost:** one header is decoded for each surveyed batch.
