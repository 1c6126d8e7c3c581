# A flood into a hamlet was refused too little

- **Found by** a tester, on real processes: ten senders offer 180 texts in a minute to a hamlet behind a serial radio of 5 kbit/s.
- **Cause.** Since [a letter waits once at a gate](../a-radio-after-an-outage.md), it waits there as a question among the signals. The link's ledger counted only the bodies' lanes.
  It also measured its rate in packets at their longest, which gave 900 bytes a second on a radio of 625.
- **Fix.** Questions count as work, and a gate counts packets at their real sizes. Questions alone raise no load: tries of names that are off then took 13% of the radio, and not 5%.

| Of 180 | Accepted | Over 30 s |
|---|---|---|
| Version 0.7, the tester's three runs | 92 to 117 | 31 to 40 |
| Before, the tester's four runs | 149 to 160 | 87 to 94 |
| After, one run each; questions alone then still raised a load | 111; 131 | 32; 49 |

- **Left.** A link refuses light mail only at 20 s of work, and a letter needs it twice. So some are still late.
- **Test.** `TestQuestionsThatWaitAtAGateCountAsItsWork`. The simulator's radio does not show the regression: there, 0.7 was the later one.
