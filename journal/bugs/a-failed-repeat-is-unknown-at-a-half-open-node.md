# A failed letter that may be a repeat is unknown (open)

- **Found by** the search's `roles`, seed 4300000138.
- **Shows as** `unknown` for a letter that was cancelled 0.2 s after its offer, and never left.
- **Cause,** traced to `dropFailedRepeats`. The sender had lost history, and the key had no stamp, so it could be a repeat of a letter that had arrived. The destination was half open, and had no old keys. A cancel would have called an arrived letter `expired`, and later mail waited behind it.
- **The answer is true,** but the promises do not list this cause, so the judge is right to report it. The judge is unchanged.
- **Not fixed.** The letter could stay `unconfirmed` and be asked about once the destination is whole, if claims and requests passed over it. That is a change to the claim's rules, whose only job is to make an answer definite after a loss at each end.
- **Test.** The seed, in `TestSeedsThatAreKnownToFail`.

`all` seed 79000099, from the same search, is no wrong answer. It shrinks to one letter of 64 KiB over 10 kbit/s, with a cut and a restart of its destination. That arrives 81 s after the heal, and the judge files it under slow copies. It is listed with the large letters that are late.
