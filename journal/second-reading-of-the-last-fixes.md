# A second reading of the fixes since 1575b623

A reader (a model) that wrote none of them read each hunk that took a line out of a test, judge, model or script, up to 45222b1a. It changed no product code. Refutations are reasoned.

## Changed tests

| Change | Verdict | Now |
|---|---|---|
| A final state got 30 s to come back after a lost disk. | **Weaker.** It could be taken back meanwhile. | It has no time again. Both tests still fail as expected, and pass without their trigger. |
| `TestNotesHoldUpNoCatchUp` became an expected failure. | **Weaker.** It allowed 30 s for 15, and no longer sent a letter. | Both are back. |
| Tests of a node that is open without its notes went with that state. | **Weaker** in part. Four cases still apply: the smallest disk, a power cut, a trim, and room that something else has taken. | They are back, and pass. |
| The rest of `history_test.go` brings its faults during the catch-up. | As strict, with the same seeds. A friend that is off must now return, as promise 8 says. | Unchanged. |
| `FuzzParts` went. | **Weaker.** Copies in two parts are still read, and no fuzzer had a seed of one. | It is back, for today's reader. |
| `FuzzOutline`, the seal in two parts | As strict for the code that stays. | Unchanged. |
| Forgotten keys are now issued by a real authority. | Right, but **no test showed** what a wrong clock can still do. | `TestARestoredAuthorityRevokesForgottenKeysThatFollowedARemedy` is expected to fail. |
| The register's tests run at a fixed date, before 2025. | **Weaker.** All passed with the date taken out of a renewal's number. | A new test fails with that planted fault. |
| No free inode | Stricter. The old test passes too. | Unchanged. |
| The ledger, repeated failures, renewals, hidden lines, `purgeAfterRoot` | As strict or stricter. What is left of each bug is an expected failure. | Unchanged. |
| Three scripts deleted a person's token. | As strict. On real processes, all five cases failed by their verdicts before their own fixes, and held after (one run each). | [The fix that needed this was undone](bugs/a-lost-record-gave-a-persons-mail-to-the-owner.md), and its test is an expected failure. The scripts are as they were, and hold. |
| The judge of drawn roll calls keeps its latest through a correction. | As exact. The old one demanded [the bug](bugs/corrected-roll-call-passes-for-the-latest.md). | Unchanged. |
| Five cases of scripts, and four seeds, left the expected failures. | The cases hold (one run each). Passing tests have the seeds. | Unchanged. |
| `questions.test.js` expects one mark where it had two. | As exact. The old test demanded [a guess that can be false](bugs/the-page-marked-an-answer-that-did-not-count.md). | Unchanged. |
| A node with a limited token may write to its log before any revocation. | That is the cost of numbering tokens. | Unchanged. |

## Three limits that fell

Each stays a known issue.

| Claim | What would tell the pasts apart | What stands |
|---|---|---|
| [A signed-out link](bugs/pg2-history-undid-signing-out.md): the history has all that her paper has. | Paper can have more than one address: codes that each work once, or a secret that she types. The entry admits the second, and rejects it for its cost. | Links that are already printed. |
| [Two renewals](bugs/a-restore-revived-what-was-revoked.md) under a wrong clock cannot be ordered. | The pair needs two restores, and friends that restart with wrong clocks. The limit asked for neither. A friend that stayed on could say how long it has held the older renewal, as it does for mail. | The pair itself. |
| [An edit by hand](bugs/a-restore-revived-what-was-revoked.md) in an early copy leaves no sign. | The pair needs a copy that renews the files' times. An archive or an image keeps them, and so does the script that was to pin the limit. Its `api.token` is dated after the upgrade, and its key before. | A plain copy, and a forward in settings that were edited for another reason. |

## Promises

`docs/promises.md` was as at 1575b623. Three things are weaker in the product or in other pages.

| Now | Listed as |
|---|---|
| `expired` also waits while no friend of the sender can write. | A limit, by the argument for `delivered`. It now names both. |
| History and pouches slow a catch-up again. | A known issue |
| A friend that is given up while it sends keeps the rest for 5 minutes or more, and the node then closes again. That mail used to be lost. | It was only in the page on recovery. It is now a known issue: in the simulator, 29 of 40 letters still waited 30 s after the link was quick. |

## Three later changes

Another reader (a model) checked these, and wrote none of them.

| Change | Verdict |
|---|---|
| 065f3853: `TestASecondUnpackingRevivesNothing` waits for the old token's own line. | As strict. The fault and the last check are the same, and the token must now really have been revoked first. It no longer plays, by chance, a token that is replaced before the first register is saved. That was never its subject. |
| a826fe2f: `judgeRead` judges a letter only when it is first passed. | It flags less, but loses no true breach. The first passing is judged as before, and a passed letter that is then read is still out of order. The old judge's counterexample is the false one that [the entry](bugs/three-surprises-of-the-model.md) describes. A narrower judge, which spares only a passed letter whose tray was emptied, holds in the same 434,176 states of that run. |
| 61b4f9c3: the limit "No friend of the sender can write" names `expired`. | The limit stands, but **[its argument](bugs/delivered-behind-a-read-only-friend.md) did not cover `expired`.** Its second past is a letter that never left, of which `expired` can be true too. The pair below covers it. |

The sender's only friend holds a letter, becomes read-only and restarts. In one past the destination takes the letter in time. In the other it comes on after the deadline, and refuses it.
The destination then goes off, the friend restarts again, and the sender loses its disk. All that is in reach is the same in both.
`expired` is false in the first past, and any other state takes back an `expired` that was shown in the second. A 503 breaks promise 2, as it does for `delivered`.
`TestLimitLastCopyNothingShowsThatALetterWasRefusedWhileNoFriendCouldWrite` plays both. Nobody else has tried to refute this pair yet.
