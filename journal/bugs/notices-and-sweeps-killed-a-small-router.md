# Many notices, or a long sweep, killed a small router

Both were **found by** a tester, on a node of 32 MiB that remembered 100,000 messages each way.

**A sweep of 40,000 names** had no budget. One that would not fit the mail's memory, at 400 bytes a name, now gets 413. The smallest budget takes 10,000 names. The test is `TestASmallRouterRefusesASweepThatWouldNotFit`.

**8,000 notices** killed it as they came, and at each start. A notice cannot be refused, so the copies had to go. These are peaks of real processes, in MiB:

| Change | As they come | At starts |
|---|---|---|
| None, as the tester measured it with a budget of 26 | 39 | Killed |
| A save formats one line at a time and no longer copies the old text. A reload skips what the node has. | 32.5 | 30.0 to 33.2 |
| And the core lets go of the list that it was made from | 32.5, 33.8 | 27.9 to 32.4 |
| And a save copies neither the set nor the new text | 29.9, 30.6 | 27.4 to 29.4 |

The test is `TestManyNoticesAreReadAndSavedWithFewCopies`. The margin is too thin for a script in CI. The process and its core still each have a set, of 2.8 MB, and such a router collects its garbage without a pause.
