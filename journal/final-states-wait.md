# A final state waits for its copy

**The problem.** `delivered` and `expired` were shown from the sender's own disk once no friend could write. If its friends failed or were cut off just as the outcome was written, one lost disk made the letter `pending` again. The model never allowed that: `without/result-when-safe` breaks in 11 steps. The code had departed from it, so that a node behind a dead friend would still show outcomes.

| Option | Result |
|---|---|
| Every outcome waits (seven lines) | Four tests failed, and late seeds rose from 2 to 15 of 300. Eleven of the 13 new ones were a node's mail to itself, which has no state but `delivered`. |
| The same, except for mail to itself | **Chosen.** See below. |
| Only outcomes of letters that have a copy wait | Reasoned. It is kinder behind a dead friend. But a letter can get its copy later while its outcome does not, and each row would need a stored bit to outlast a restart. |
| Wait for a real copy, and not for a full friend's mark | Tried [before](bugs/delivered-behind-a-read-only-friend.md). A friend that is full of letters is freed only by their outcomes. |

**What else the rule needed.** The seven lines were not enough.

- A cancel found the letter settled and did nothing, so it stayed `pending`. It now lapses, as at its deadline. The search found the same for an alert (6400639 of `--aim alerts`).
- After a power cut with no friend in reach, the last outcome could not be shown, and the outbox's list gave 503. The log now notes within a second that the outcome is safe. That is one more small write after an outcome that no other record follows.
- While friends are known to store nothing, no verdict is written at all. Before, that held only for letters with a copy. Otherwise each restart would give 503 for all of them.
- Outcomes that wait cannot be shelved, so they count against the outbox's limits.

**Measured** in the simulator, on 800 seeds from 6400000 of each of seven aims, with the judge unchanged. Failing seeds rose from 11 to 15, and none of the new ones was a loss or a wrong answer.
One was the alert's cancel. In the other three (6400128 and 6400324 of `disks`, 6400598 of `alerts`) every friend of the sender had a failing disk, which is the rule's own wait. The judge now asks for a friend that can write at both ends, where it asked only at the destination.

Of 1,000 further seeds of each aim from 6500000, 22 fail before and 22 after. Two are new: 6500073 of `alerts` and 6500693 of `limits`. In both, the friend fails or is cut off just as an outcome is written.

- After a restart the node cannot tell whether it has shown that outcome, so it gives 503 until a friend has it, also past the deadline. To tell, it would have to sync a note before showing any outcome.
- The list of outcomes keeps the log's order, so it holds mail to the node itself behind such an outcome. To pass it would take a third position in each cursor.

Neither says anything false. [Both are dealt with below.](#withheld-outcomes)

**Cost.** Behind friends that all cannot write, mail arrives but none is called `delivered`. It is `unconfirmed` from its deadline on, and fills the outbox until then.

**Behind full friends.** A friend that is only past its share takes outcomes into its spare room. One whose disk is full stores only the outcome's mark, which names up to 64 letters with their verdicts. At first it named only delivered ones.

## The 65th state

A lost disk took it back. That was a bug and no limit, since a wait would be right. These were reasoned, and not built:

| Option | Why not |
|---|---|
| Name more letters | A keeper stores 7 KiB with a mark, or about 1,500 numbers. That only moves the line, and marks would take several datagrams. |
| Name ranges | A range can cover a failed letter that got its copy later, and would then call it delivered. |
| Leave further verdicts at the destination | The first burst is written before the friend's lack of room is known. A friend that is full of these letters is never freed. |
| Show further outcomes only once they have a copy | Each row needs a stored bit, and one such outcome holds up the whole list for as long as the friend is full. |
| After the loss, answer 503 for every letter in the span of the unnamed ones | The likeliest. It needs a record of that doubt, and a list of outcomes that leaves their deadlines out. Letters that are truly pending would miss the promise on deadlines. |

A second look found why the two waits above cannot simply be joined. Outcomes are filed in order, and those that wait count against the outbox's limit. So one unnamed outcome behind a full friend would in the end stop the node's own mail.
A wait must therefore keep such a letter out of the outcomes.

**Chosen.** While a mark has room to name it, an outcome is written at once, as before. A further verdict is first a note of a few bytes, and the outcome follows once that note has a copy or a mark can name it.
The letter leaves its queue and its body is freed, so a friend that is full of such letters can still be freed by a trim. A catch-up that finds the note shows the state at once. Each outcome says in one bit whether marks must name it, so a restart names the right ones.

The model had excused every state that went back once any confirmed batch had no copy. Without that excuse it breaks in 10 steps (`without/verdict-is-copied`), and with the note it holds in 1.3 million states (`ok/verdict-notes*`). It has no names in marks, and no trims at the sender. Tests of the outbox cover those.

The work turned up three more ways to lose a name. A catch-up kept only the first 64 of those that its friends had, which can differ. A name was dropped once its outcome was forgotten. And a shelved letter was never named.

**Cost,** in the simulator, as writes at a sender and its two friends. The first number is without the notes.

| Load | Disks of 5 ms | Disks of 105 ms |
|---|---|---|
| 100 letters, one a second | 802, 802 | 901, 901 |
| 200 letters, 20 a second | 1,204, 1,204 | 304, 304 |
| 2,000 letters, 500 a second | 2,413, 2,413 | 142, 151 |
| 2,000 letters, in bursts of 500 | 111, 124 | 103, 121 |

The last outcome of the third row came 0.3 s later on the slow disks. A first try synced each note at once, and the bursts then took 208 writes. Notes now share the next sync, as outcomes do.

**Left.** The model's first run found this: a letter that no friend has when its verdict comes may get its copy later, and its outcome not. A lost disk then gives `pending`, where it would have given `unknown`. Either way the only disk with that state is gone, which is the limit of the last copy. To make those letters wait too would stop all outcomes behind a full friend, and in the end all mail.

## Withheld outcomes

After a restart, a node cannot tell an outcome that had its copy and was shown from one that had none. The first must not become `pending`, and the second must not be shown.

| Option | Result |
|---|---|
| Sync a note before showing any outcome | It ends every case, but costs a commit for each message under a moderate load. |
| Show an outcome only once the log has noted its copy anyway | No new commit. But a lone `delivered` comes a second later, and that note could then never be dropped. |
| Copy an outcome to a friend before the node's own disk has it | No new commit, and no case left. But a friend that has more than the disk is the sign of an old disk. Not built. |
| Note the opposite, and only when friends fail | **Chosen.** |

Once no friend can write, the log notes that each waiting outcome has not been shown, with its letter's deadline. Such an outcome is shown only after a second note. So a restart finds the letter `pending`, and it fails on time. While a friend works, nothing is written.

A crash before the node has noticed the failure still gives 503 until a friend has the outcome. The two pasts then leave the same disk, so only the first three options could end that wait.

**Mail to the node itself** needed no third position in the cursor. Behind a withheld outcome it also gets a row among the lapses, which are listed from the node's own disk. A reader has it from whichever series comes first, and the cursor's names of lapses prevent a repeat after a lost disk.
Such a row for all own mail that is shown alone was tried for seed 77201398 of `alerts`. It did not help, since that node's own disk was failing, and it was taken out.
