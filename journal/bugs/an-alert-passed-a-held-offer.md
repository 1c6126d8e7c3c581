# An alert passed an earlier offer to the same name

**Found by** the search: 6500924 of `--aim alerts`.

**Cause.** An offer can be held for up to 2 s while its way is looked up or tried. An alert first answered only the offers that were held for another alert, so it took a lower number than the rest.

**Fix.** It answers all that are held for its names, as an urgent offer does. One of those can get 429 where it might have been accepted a moment later.

**Test.** `TestAnAlertPassesNoOfferThatIsHeld`.
