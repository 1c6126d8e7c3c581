# The clients' record of floods and roles

A model that wrote none of the code listed what the manual promises, recorded clients' calls on real processes under load and faults, and judged that record. All figures are from real processes.

    sudo python3 internal/lab/faults/scripts/storm_suite_rig.py bin --seed 1

That plays ten towns of 8 to 11 nodes, each on an ext4 image, for 110 s at 40 offers a second with every feature on. Nodes are killed, paused, cut off, wiped and restored, and lose power. In a flood a clinic loses its disk while half its friends are off. In a drowning it is restored from the page's backup, and those friends never return.

## What was checked

| Promise | How |
|---|---|
| The eight promises, people, readers, forwards, couriers, alerts and bulletins | As in [the last record](last-record.md). At a half-open node, order is judged for each sender. |
| A role's letter reaches one member, in order, and `served_by` names it | 15% of the mail goes to a role whose first member is the clinic. None may wait 33 s with a member in reach. |
| A half-open node sends and takes new mail, and marks its answers `partial` | Keys with and without stamps. After 30 s with a friend, no new offer may get 503, and mail may wait only for a reason that the manual gives. |
| Nothing revoked comes back | Revoked tokens and removed people's are tried throughout, also after an old folder is unpacked. A deleted forward is in the backups. |
| A volunteer's homes work, and her withdrawal shuts out only the others | She enrols a third of the town, and one stray home that goes on writing. |
| The export has each message once, in the right hands, with a true state and date | Each person's and owner's export is compared with the record. |
| Health answers are true, and only the office gets them | Sweeps are compared with the starts and stops, the friends and each node's own status. |
| A name is muted as last asked | The list, and each message's mark. |

## Runs

The seeds 7101 to 7106 ran while the fixes landed: 60 towns, 239,806 accepted messages and 1,776 faults. No letter was lost or doubled outside the stated limits.
The judge was corrected after each seed, and **no seed held in all ten towns as first judged.** 7105 held in nine, and the tenth was the judge's error.
The last, 7106 at 2010edf1, held in four. Two failed because the rig's owners did not give a friend up, two met a stated limit or wait that the judge lacked, and two showed finds below. No run followed the fix of the first find.

7105 alone judged 5,012 letters to the role, 768 that a half-open node sent, 95,567 tries of revoked tokens, 284,874 rows of exports and 1,441 health states.

## Finds

| Find | Outcome |
|---|---|
| **A name that was removed and given again while half open got the last holder's waiting mail,** 32 letters. Only absent friends had its row. | Fixed. A name that is given while half open counts as having passed on. |
| **A half-open node crashed** 10 s after a carried letter for a dormant person blocked its sender, if no person had had mail since the loss. | Fixed. The storms always had such mail, so only the reduction of the early failure below showed it. |
| **A half-open node's tally counted no answer** from a home that a reader's cursor had let in. "Need help" was delivered and read. | Fixed. The tally goes by turns, so it reads early mail at once. |
| **A person's failed letter moved to the owner's export,** with no lost disk. A trim had dropped its fields before a restart. | Fixed. |
| After a lost disk, the export called urgent mail not urgent. The page's 202 lacked `partial`. A role's 202 said `copies: 1` if the letter had just moved to a member. | Fixed. |
| Failed letters that never left stayed `unconfirmed` at a role's revoked member. | Fixed. |
| Mail for a dormant person can fail early. | A known issue. The alternative blocks all of that sender's mail. |
| A person who is added at a half-open node may see no mail until it is whole. | A known issue. Her row does not show whether she was added or renewed, and only the first has no earlier mail. |
| A bulletin that had just been replaced came after a later one. | A known issue. |
| A half-open node waits for a friend that a withdrawal has shut out. | Its status names the remedy, and the manual now says so. |
| An export lacked 19 rows, with no `gap`, after its node restarted on a full disk. | Fixed. Lines waited in memory for room, and so did the gap. Now a `gap` row is written first, and dropped once they are. Like an acknowledgement it needs no room: within the share of small records, it was refused once 30% of the reserve had gone. The fix was tested in the simulator only. |
| One letter for nobody expired without `no_such_person`. Its destination had lost power, and then had a full disk. | **Open, and not traced.** |

## What the judge lets pass

`storm_limits_rig.py` counts a breach under a limit's name if the faults that the limit takes were there. It reads no disk, so it cannot tell whether a letter's two copies really were on the two friends that drowned. Most rules were written after a record had shown the case.

A second model read them against the manual, and narrowed those that let more pass than it names:

| The rule let pass | Now |
|---|---|
| Another person's sent message in the conversations, which shared a breach's name with a wrong label | It has a name of its own, and no excuse. Nor has P11, which matched the prefix `P1`. |
| A guest's letter that was shown to someone else, or hidden from one who was added before the loss | Neither passes. |
| A removed person's return, after any loss with one lost friend | It never passes. |
| A delivered letter that was never read, if the destination's friends had merely been out of reach | A friend must have been lost too, unless it is mail to the node itself. |
| `delivered` and `expired` for one letter, beside `unknown` | It no longer passes for that reason. |
| An `unknown`, a reused key or a repeat's new place, because of a loss that came only later | The loss must come first. |
| A lost copy at a friend that was gone before the write, or a lone write though the node was `covered` since | Neither counts. |
| `unknown` after a loss with no link up, or at the stray home before the withdrawal | Neither passes. |
| A role's waiting letter with no later mail, a dormant person's within 10 s, a late bulletin with one friend | Each needs what its known issue names. |

The 14 records that were kept have the same verdicts and counts as before, so these rules hid nothing in them. `--doctor` was not run again.
One rule cited "Unmeasured time" with no wrong clock. What it lets pass is in `people.md`, so it was renamed.
Still wide: the judge does not ask whether a node that is gone for good had shown its delivered mail, or whether an undone acknowledgement had said `copies: 1`. A node's lost reader or muting passes after any loss with a lost friend.

It also lets these pass, which the manual does not mention:

- The export lists mail to the node itself as delivered before that has its 202.
- A page's repeat of a program's message gives it a later date in the export.
- As a node becomes whole, an offer that is under way can get 503, and a listing of the outbox can begin again.
- A long poll may be slow while all of that node's calls are, as on a starved machine.

`--doctor` falsified a record in 109 ways, and the judge caught 103. It caught the other six on other records, three of them once the falsification was mended.

**Not checked:** images, radios, earlier releases, a replaced `api.token`, ntfy and email, a browser, and towns of over 11 nodes.

## The repeat

After the last fixes, and with the narrowed judge, the suite was played once on 03fd2672 with a new seed, 7107. All ten towns held as first judged, with 44,430 accepted messages and 315 faults.
It counted 103 cases of "Lost history", three of "The last copy", one of "Passed while half open", and five of two known issues of people at a half-open node.
