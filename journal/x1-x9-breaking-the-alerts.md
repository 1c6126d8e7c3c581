# X1 to X9: what a new tester broke in the fixes to alerts and the page

**Found by** a tester who read those fixes, on real processes. Each test below failed without its fix.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| X1. A list that was run again long after an interruption printed `delivered`, and nobody got it. | The node had forgotten the alert, and gave a new one with that key the old letters. | The run's file also has the alert's id. If the node has forgotten that, the command says that the run is over. | `TestAnInterruptedListThatTheNodeHasForgotten…` |
| X2. Of 30 lists at once, 14 got 404. | A finished alert went as soon as 16 were newer. | It stays for 30 s after it was started or asked for, up to the limit of 256. | `TestAnAlertIsNotForgottenWhileItIsFollowed` |
| X3. After a lost disk, an alert expired early for names on an earlier list. | A forgotten alert's letter passed for a later one. | An alert stays while a later one is owed to a name that it has written to. | `TestAForgottenAlertCancelsNoLaterOne` |
| X4. After a loss, a cancel by key said "never taken" of a delivered message. | It took "may be lost" for "no such id". | It answers as a question about the id does. The book also waits for a friend before it enters `unknown`. | `TestWhatMayBeLostIsNotCalledNeverTaken` |
| X5. With unwritable conversations, only the first draft's cancel left. | The page always tried the first. | Cancels and the oldest message take turns. | "each cancel leaves the page" |
| X6. Finished alerts filled a small disk. | The newest 16 stayed whatever their size. | They take an eighth of the disk at most. | `TestFinishedAlertsGiveASmallDiskBack` |
| X7. A cancel after a lost disk copied a body for each name. | A letter was written whole, and cancelled in the same batch. | It is written with no body. | `TestACancelAfterALostDiskCopiesNoBodies` |
| X8. A blank key in a batch was no key. | Trimming | 400 | `TestARequestIsReadWhollyOrRefused` |
| X9. On a full disk the page could free nothing. | F25's fix frees only what is read, and the marks did not fit. | They count from memory, and go with the next write. A restart before that makes them unread again. | `TestOnAFullDiskMailCanStillBeReadAndFreed` |

The tester also missed a successor to the deleted test of thousands of names through restarts. Two tests in outbox/alert_test.go now play that, and a name that is refused.

**Open.** An alert that is lost with every copy gets 404, where a message says `unknown`.

**Cost.** Fewer than 16 alerts may be listed on a small disk. After any catch-up, a cancel by key of a message that was never taken says `unknown`.
