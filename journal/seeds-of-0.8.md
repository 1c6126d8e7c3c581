# The seeds that failed on the way to 0.8, by cause

Of 27 seeds of the search and one storm, these showed bugs that are now fixed:

- `flood` 63000223 and `apps` 7702180: [an older unmute undid a mute](bugs/older-unmute-undid-a-mute.md).
- `flood` 3000000487: [a step back of the date counted as a day of age](bugs/step-back-counted-twice.md).
- `flood` 3000500065: [a cursor was not told of a forgotten outcome](bugs/cursor-not-told-of-a-forgotten-outcome.md).

Other fixes had already cured `apps` 7702354 and 7702472 (former friends), and `flood` 3000000981. `flood` 3000000251 now passes, and so does 2076000423, also on 0.7 and four commits since. Neither was traced. On 0.7, `apps` 77100084 has a busy half-open node catch up 32 s after its last link is back, which looks like [a stall that is fixed](bugs/busy-half-open-node-stalls-its-fetch.md).

## The judge was wrong

| Case | Cause, and the mend |
|---|---|
| `apps` 7701043 | An invitation came back after its withdrawal had lost every copy. The owner had repeated the withdrawal, which wrote nothing, and the judge held the node to that call as if it had a record of its own. A repeat is now lost with the record that it repeats. |
| `apps` 7701375 | An offer got an outcome but no answer, both ends then lost every disk, and its repeat was `delivered` again. That is the limit "Done alone". The judge knew it only for a first try that was answered. It now wants the erasure at both ends before the repeat. |
| `apps` 7703323 | A restored node named a second former friend only once the first was given up. The search's owner now goes on doing as the status says. Nothing is excused. |
| `storm_suite_rig.py --seed 7801 --cases floods` | All 27 offers with no key that got 503 followed a keyed one to the same name in their batch. Since d3a176a0 a batch keeps its order after a 503, as after a 429, but neither the manual nor the rig knew. The rig now accepts only those, and flags a message that passes a 503. |

## Still failing

Each is an expected failure under an entry of the known issues.

| Seed | Cause |
|---|---|
| `apps` 63000057 | A needless `recovered`. Both nodes had lost or damaged disks at once, and the catch-up took the batches of two terms for late ones with no order. It cannot then rule out that a reader has had a later letter. |
| `couriers` 76500097 | A needless `unknown`. The courier is the destination's only friend and lost its disk, and the destination restarted. |
| `flood` 66000024 | A needless `unknown`. The sender goes back to an image 5 s after its destination lost its disk, and a friend of both restarts. |
| `flood` 3000500065 | Over 1,100 outcomes of a half-open node with a small disk push out an older one. The cursor is now told `missed`, which the judge does not take for an outcome. |
| `flood` 2000200240 | An age is 5 s short of 202, after a lost disk and a step of a day. The API allows that and the judge does not. Where the 5 s go is not traced. |
| `apps` 66000021, `flood` 2000200255 | A half-open node holds a sender back, whose programs had written to it before the loss. The judge does not see those letters. |
| `all` 78100022 | 15,527 outcomes wait for good. One friend of the sender is dead, and the other is full. The first 64 settle, as the promises say. The judge flags a later letter whose own copy still fitted. |
| `apps` 7702476 | A half-open node's letter waits behind a pending letter of one of its programs, which the judge does not see. |
| `apps` 77100022 | The only friend's disk fails just as the destination takes a letter, and later mail waits behind it. |
| `couriers` 2076000121 | The courier is off. The letter expires 0.4 s after its return. |
| `all` 77100115 | The destination's only friend has no room for unread mail, so that is not called delivered. |
| `flood` 76500150 | With no fault, letters of 40 KB fill the lossy links of 64 and 128 kbit/s that their copies need, and the next is refused. |
| `flood` 78100177 | Large letters and their copies share one link of 64 kbit/s. |
| `flood` 2076000487 | A catch-up fetches two letters of 60 KB at 64 kbit/s, and later mail waits for it. |

## The last search

From seed 3500000000 on, `flood` 3500000938 found [a crash that is fixed](bugs/surveyed-letter-crashed-a-half-open-node.md). The other failures below are expected ones too, and no judge was changed. Seeds that were only late were not studied.

| Seed | Cause, and why it stays |
|---|---|
| `apps` 3500000833, 3500000942, 3500001473 | `Book.Begin` takes effect in memory at once. Here its write fails or hangs, the page shows the inbox, and a power cut takes the row. A program then acknowledges that mail while no conversations are kept. The call was never confirmed, but the judge binds a shown line once the node is covered, even in a later boot. A fix would show nothing until the row has copies, and so no mail on a failing disk. |
| `apps` 3500000038 | Nothing is lost. A hung disk and a power cut take some unanswered read marks, so the page is full again and says so. The last few messages wait in the inbox. The judge allows that only for a message that the program never tried to mark. |
| `apps` 3500000178 | A reader is removed and added again after the snapshot. On the image, its acknowledgements extend the old row, whose birth the returning tombstone hides. If an acknowledgement renewed the birth, it would bring back readers that were removed for good. |
| `roles` 3500001457 | A letter is bound to a member, the sender's disk hangs, and a notice dismisses that member. The restart finds only the binding, so the letter may have left. To take it back then could give it to two members. |
| `roles` 3500000550 | Known. On an image, a role's letter from before it goes to a member, and mail to that member in the lost branch fails early. |
| `apps` 3500000126, 3500000160, 3500001265 | Known, by its signs. A node is half open after a wiped disk, and its page shows an erased message as unread. |
| `flood` 3500000234 | Known, by its signs. An age is 4.7 s short of 200, after an old disk and a step of 105 s while half open. That is not traced either. |
| `flood` 3500000292, 3500000567 | The refusals are true. The plot offers 10 MB to a disk of 8 MiB and counts on a reader, but these seeds draw no client. The judge knows a full disk only from a fault. |
