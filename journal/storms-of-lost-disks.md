# Sorting the storms of lost disks

**Problem.** A tester (a model) ran `storm_and_check.py` with overlapping lost disks, and only sampled its 7,704 breaches. Among them were a double, a reordering, and letters shown to a person and to the owner. Its flags and record were lost. The checker excuses nothing, so a breach may be inside a limit.

## The storms

Each had eight real nodes of 1575b623, and `--features --ram --rate 80 --settle 90`. ALL stands for `wipe,copyback,damage,image,fork,giveup,pair,ends,restore`.

| Seed | Further flags | Accepted | Breaches |
|---|---|---|---|
| 9113 | `--overlap --seconds 90 --gap 2 --faults ALL,kill,cut` | 2,703 | 48,214 |
| 9113 | `--overlap --seconds 120 --gap 4 --faults ALL` | 4,738 | 15,431 |
| 9115 | `--overlap --seconds 120 --gap 5 --faults ALL` | 5,459 | 2,757 |
| 9115 | `--seconds 90 --faults ALL,kill,cut` | 7,277 | 1 |
| 9115 | `--seconds 120 --faults image,fork,kill,cut` | 8,799 | 0 |
| 26001 | `--overlap --seconds 90 --gap 2 --faults wipe,copyback,damage,giveup,pair,ends,restore,kill,cut` | 3,461 | 3,211 |
| 26002 | `--overlap --seconds 90 --gap 2 --faults wipe,copyback,damage,pair,ends,kill,cut` | 2,978 | 11,870 |
| 26003 | `--overlap --seconds 120 --gap 3 --faults wipe,copyback,damage,restore,kill,cut` | 7,246 | 264 |
| 26004 | `--overlap --seconds 120 --gap 3 --faults image,fork,wipe,kill,cut` | 5,990 | 523 |
| 26005 | `--seconds 150 --gap 1 --faults image,fork,image,kill` | 9,904 | 0 |
| 26006 | `--seconds 150 --faults wipe,copyback,damage,giveup,restore,image` | 11,668 | 0 |
| 26011 | `--overlap --seconds 150 --gap 3 --faults wipe,copyback,damage,pair,restore` | 7,803 | 964 |
| 26012 | The same | 6,943 | 686 |
| 26013 | `--overlap --seconds 150 --gap 3 --faults wipe,image,giveup,damage` | 7,565 | 471 |

In the last three, the script was changed so that only one busy node and one of its friends lose disks. Without `--overlap`, a storm had only two to four losses, as busy nodes are seldom `covered`. The tester's 1,297 breaches after an image did not come again in those.

## The 84,392 breaches

| Count | Kind | Cause | Verdict |
|---|---|---|---|
| 67,626 | A person's mail at the owner's (1,585 showings, and 36 letters in both inboxes), her refused calls, and what follows | Her record was lost with all its copies. | [A new bug](bugs/a-lost-record-gave-a-persons-mail-to-the-owner.md) |
| 54 | Out of order and marked `recovered`, or displaced by such a letter | In the cases read, it was her mail as the owner got it. | The same |
| 45 | Twice, out of order, or with a wrong age | The client used a key again after the first try's record was lost. This was every double for a reader with a cursor, and every other reordering. | Limit: done alone |
| 87 | Shown again after an acknowledgement | In the cases read, that was made with no friend linked, or lost with its copies, or an image ran cut off. | Limits: done alone, the last copy, an old image |
| 97 | Delivered, and missed by some reader | The entry was lost with three disks. Or a reader's record was, and a forward then freed the mail first. | Limits: the last copy, lost history |
| 7 | A reader is gone, or a removed one is back | Its latest record was lost. | Limit: the last copy |
| 9,380 | A state changed, went back, was repeated or is missing | The sender and the holders of its copies lost disks. No `delivered` became `expired` or the reverse, and nothing that was `expired` arrived. An `unknown` with no record has an empty `to`. | Limits: the last copy, an id with no record |
| 6,497 | `unknown` | For 6,482, an end lost a disk meanwhile. 15 went unasked or by courier after a loss. | Promised |
| 590 | Refused tokens and unread mail in 26011, and the script's own errors | Two of its threads renewed one token within 14 ms. Her inbox still had 75 unread letters. | The script |
| 9 | A courier brought nothing (5), a notice was missing (3), or a removed person's letter (1) | An end lost a disk meanwhile, and no client followed the state. | Not traced further |

**How conditions were checked.** For each breach that names a letter, a program asked whether the node, and as many friends as had copies, lost disks after the letter was offered. That is necessary for the last copy, and no proof: a record does not say which friends held a batch.
So the last three storms are the control. In about 95 losses at two friends, they had no double, no reordering, no wrong hands and no changed state.

One case looked like a cursor that skips: Ana's reader missed letters that her page still showed after the loss. The node's log had them only as the page's notes, whose copies were at other friends.

## With the fix

The first storm fell from 48,214 breaches to 1,723, and 26002 from 11,870 to 1,287. Neither had mail in wrong hands. The second still had 71 such showings, and 61 letters in two inboxes. In the cases read, a restore had taken the token of a person whose record was lost, or only an older record of a name had come back.

That fix [was undone](bugs/a-lost-record-gave-a-persons-mail-to-the-owner.md), as it lost mail.

## Seed 77003, with people in tables

Another tester's storm had 8,853 breaches, and its flags and record were lost too. So the seed was played twice more, with `--features --overlap --seconds 90 --gap 2`.
A program sorted each breach by kind, and counted the friends that lost disks or were given up while its node was closed, or within 5 s before. As above, that is necessary for the last copy, and no proof.

| Kind | `--rate 60`, ALL but images, forks and ends, and `kill,cut` | `--rate 80 --settle 90 --faults ALL,kill,cut` | Cause |
|---|---|---|---|
| Twice, out of order, in wrong hands, or `expired` and read | 0 | 0 | |
| `unknown`, also in place of "no such person" | 495 | 614 | An end lost a disk. |
| A final state became `unknown`, and what follows | 375 | 1,284 | Two or more friends went with the sender. |
| Refused tokens, lost people, a reader that is back, keys that count as new, and carried mail that nobody asks for | 0 | 10,663 | One node lost its disk, and both its friends lost theirs before it had caught up. |
| Missed by one reader | 4 | 5 | Two or more friends went with the destination. |
| `delivered`, and then `unconfirmed` before the deadline | 6 | 0 | The sender had removed a person, lost its disk, and given up a friend. It looks like the purged letter whose outcome is lost, but had no damage. |
| `expired` early | 1 | 0 | Her name passed on within the letter's own call. |
| Unread mail at the end | 1 | 0 | A reader of the script was still there. |
| All | 882 | 12,566 | |
