# KS10, KS11, KS14, KS16, KT9 and KT12: waits that stay

Each still has its entry in the known issues, and its test. None loses mail or says anything false.

| Row | What was tried or found |
|---|---|
| KS10: 503 after a crash | One person's outcome closed every person's list. It now closes only hers and the owner's (`TestAnOutcomeThatACrashLeftInDoubtClosesOnlyItsAuthorsList`). See below for the rest. |
| KS11: a friend that was given up | A respite that ends once the link is eight times as quick was built, and changed nothing. The test's link has one stated rate throughout, and an idle link shows none. The node would have to fetch in order to find out, which closes its mail. |
| KS14: failures that stay unconfirmed | See below. |
| KS16: two limits of couriers | [A fix for the full person's letter](later-mail-kept-a-letter-from-couriers.md) was built, and needs the model. The promises state [the two trips](what-couriers-cannot-do.md), and nothing was built for those. |
| KT9: new mail during a fetch | `TestPouchesHoldUpNoCatchUp` passes with 19 of 20 dice, in 15 to 24 s. One takes 39 s. Fetching at most 4 s of the link at a time changed none of them, and took seed 2076000487 from 64 s to 57. It was not kept. |
| KT9: earlier mail | The test's 300 kB need 37.5 s at 64 kbit/s, so no fetch meets its 30 s. Friends would have to hold less. |
| KT12: a long list on a slow link | [The wait for slow disks](a-long-list-waited-for-each-sync.md) is fixed, and that for a thin link is unchanged. With twice as many arrivals at a landmark, the crowd of 20,000 passes. That only moves the line, and doubles their memory, so it was not kept. Nothing new was built for the cancel. |

## KS10

Either the outcome had its copy and was shown, or no friend has it and a lost disk would take it back. Both leave the same disk. The list must lack the letter in the first case and have it in the second, so it waits.
To leave it out and say `partial` was rejected by reading: programs take that word for a half-open node. The [three designs](../final-states-wait.md#withheld-outcomes) that would end the wait change the timing of every outcome, and were not built.

## KS14

Each is a true wait, as `unconfirmed` is right in both histories. None is a limit, and no mechanism was added. For three, the condition was taken out: the expected failure then passes, but `expired` is false in the second history.

| The wait | `expired` is right if | And false if | Without the condition |
|---|---|---|---|
| An alert's unsent names, while a friend of the sender is off | This disk has the whole log. | It is an old image, the name got its letter since, and only that friend knows. | `TestAnAlertEndsAtItsDeadlineAndOnlyEveryFriendMakesThatFinal` fails. |
| No friend of the destination can write, and the sender has restarted | Every piece was tied to one boot of the destination. | One was not, and is held up until the only disk with the refusal is lost. | The outbox's short tests all pass, so they do not guard it. |
| A shelved letter that a courier had | The destination never took it. | It did, and is back on an image, so only the courier has the receipt. | Only its own test was run. |
| A courier is away | The same. | The same, or the courier still has the letter, and the destination goes back to an image that takes it. | Not tried. |

The promises state the waits for couriers and for shelved mail. They do not name the first two, which therefore stay known issues with the others.
