# The last record of what clients sent and got

A model that wrote none of the code listed the promises at d574af7. It then recorded clients' calls and answers on real processes, under load and faults, and judged that record.
It extended the recorder of [the check before](record-of-escorts-and-dates.md), which uses none of the product's judges. Each node had its own ext4 image, and a power cut dropped what was not synced. Towns had 2 to 25 nodes.

There were 139 runs on seven commits from d574af7 to b4a163f, with 367,957 accepted messages and 4,403 faults, counting a blackout once for each node.
**No letter was lost, doubled, reordered or given a false state.** Four bugs turned up in bulletins and links, and three were mended by b4a163f.
The last round played all 36 cases at that commit on a new seed, with 93,612 messages and 1,061 faults. One was late, one showed the fourth bug, and 34 held.

## The promises and the cases

| Promise | Cases | Result |
|---|---|---|
| [The eight promises](../docs/promises.md), true and final states, ages, keys, batches, alerts and cursors | Kills, pauses, cuts, one-way cuts, splits, power cuts, overload, wrong clocks, and full, frozen and read-only disks | Held, but late on a slow radio |
| One lost disk loses nothing and gives no wrong answer | `data/` wiped, damaged or copied back; catch-ups interrupted; a folder restored from its backup; each node wiped in turn; a friend off meanwhile | Held |
| [Couriers](../docs/couriers.md) take mail in 35 s, and bring it and its receipt in 30 s, once and in order | Homes that are never on together; couriers that lose power or a disk; a wiped destination | Held |
| [Bulletins](../docs/bulletins.md) need the right, reach all, come once and in order, end when they should, stay ended, and outlast power cuts | Sent, repeated, replaced and withdrawn through the same faults, while one sender loses its right | **Three bugs,** mended |
| A roll call counts each name's latest choice, also once it is freed or the disk is lost | Up to three answers from each home, in any letter case. Some were no choice, or ran out. | Held |
| [People](../docs/people.md) have their own mail, outbox, outcomes and keys. Mail for nobody goes to the owner, with one notice. | Two people at each node with their own tokens, one using the owner's keys; forbidden calls; a revoked token; full inboxes | Held |
| Each named reader and each forward gets everything | Two readers, with and without cursors, and a webhook that fails | Held |
| Invitations show in no inbox, and only an accepted one makes friends | Beside ordinary mail | Held |
| [Links](../docs/links.md) keep the promises over WebSocket and KISS, leave a dead way within seconds, and prefer UDP | Streams stalled and reset; radios on pseudo-terminals, shared and unplugged; two or three ways to a friend, cut in turn. A move was allowed 15 s. | **One bug,** mended |
| A town of 891f273 upgrades node by node | Four cases: with kills and power cuts, with overload, with wipes meanwhile, and with each node wiped afterwards | Held |
| Stores of e73af8b, 245135b, 843aa44 and 891f273 open whole, and all four refuse today's | Each wrote 850 letters: freed, unread, unsent and overdue, with keys and cursors. They were compared after the upgrade, after the refusals, and after a wipe. | Held. No refusal changed a file of the store. |

## What failed

Each mended bug's failing cases were played again on its fix, with the same seeds and limits, and no longer show it.

- **A bulletin's age left out its time on links** (d574af7). It was written as the parcel was queued, and believed as it arrived. On a radio of 64 kbit/s, 8 of 96 ages were over 1 s too low, the worst by 9.7 s.
  A node that was paused for 4 s showed a bulletin of 3 s as new. Bulletins now carry a date across each link.
- **A repeated bulletin came twice** (2ea4973). It had spread, and its sender lost power before saving it. The client repeated the key before a friend had given it back.
  The id came from the signature, which covers the time, so every cursor took it for new. That turned up once under load, and a frozen file system repeats it at will. A repeat now has the same id.
- **A spare radio beat a working wire** (2ea4973). Ways were compared by round trip alone. With no fault, two friends kept to 9,600 bit/s beside 100 Mbit/s that took 150 ms each way.
  One link left working UDP for a radio. The test's modem takes no time to key up, which favours it. A link now leaves a radio for any sound wire.
- **A restored node said that it may not send bulletins** (b4a163f). It had the right, but its permit had yet to come back from a friend. The 403 came 0.13 s after its start, and told the owner to go to the authority.
  Since afb467b it answers 503. The same seed holds at cf4f737, but no bulletin met that moment, so this check has not shown the fix at work.
- **Three nodes on one channel of 9,600 bit/s were late,** with a fault every 5 s. Eight letters in two runs settled up to 37 s after the last fault, and on most runs a few calls had no answer in 25 s.
  A second play logged the air: the channel was full for 35 s after the faults. No answer was wrong. This is among the [known issues](../docs/known-issues.md).
- **The manual lacked a limit.** A person's urgent letter of over 12 kB gets 400. It now says so.
- **The rewritten manual had widened four limits:** Done alone, Lost history, A stolen key and Earlier releases. It had also dropped the promises of bulletins, and one of roll calls. They were put back. None was added.

Three stated limits were met. Letters under way to a node that was then restored from a backup ended as `unknown`. Carried letters took two trips when a wiped home's friends lost power too.
Five ages were up to 1.2 s too low across 891f273.

## The judge

| It used to | It now |
|---|---|
| Excuse any early failure for a person whose inbox was ever full | Needs the node to have said that it was full, the letters in it to add up to that, and some letter to have waited there for 10 s |
| Excuse any low age until the last node was upgraded | Needs a node of 891f273 within the letter's hops, and an error of at most half of its time on the way |
| Excuse a closed node for ever after one lost disk | Does so only until that node has opened again |
| Pass a run whose client had died, or whose outboxes never emptied of mail that no client knew | Fails both |
| Read the count of dropped packets only at the end, though a restart clears it | Reads it every second |

Some new checks were wrong at first. They did not know that a notice is mail and can wait at a full inbox, that e73af8b lists notes to itself as a block, or the first two limits above.
One mixed a person's outcomes with the owner's. Another model read those changes and found five excuses still too wide, which were narrowed again.
In the last round two cases were at first called late, since a long poll now waits out its node's start, where it used to get 503. The judge now counts from the end of that start, and the same records hold.

| Planted | Caught |
|---|---|
| 82 kinds of change to clean records, with four that the old excuses covered | All |
| A build that syncs no mail and loads no bulletins | Losses, doubles, changed states, lost tallies, and bulletins that were lost or came back |
| One that counts a first answer, ignores withdrawals, and sends notices to the owner | All three |
| One that shows people each other's mail | 318 wrong letters |
| One that fails mail at a full inbox at once | 15 of 37 letters. The rest came when another may have waited 10 s. |
| One that uses only a friend's first address | 14 ends of links |
| Unread mail freed in an upgraded store, and a "release" that runs on today's | Both |

## Not checked

- Machine images, given-up friends, several lost disks at once, and a disk that is lost while it has the only copy.
- Members who lie, forged bulletins, new keys, and clocks that drift or are set during a run.
- The page, the Go client, most commands, ntfy, SMTP, the Wi-Fi listener and the packages.
- Removing a person or a reader, asking a roll call again, and order between two people's inboxes.
- `wss://`, proxies, NATs, airtime limits, collisions on the air, and real radios.
- Mixed towns with the first three releases, and their alerts and conversations. Their stores were upgraded all at once, with no load.
- A power cut between showing a bulletin and saving it, at a node that did not send it. None was aimed there. The model that read the judge found that a crash could undo what was shown, and mended that after b4a163f.
- The time that a courier's second trip takes, and towns of over 25 nodes.

## Repeated after the freeze

Another model, which wrote none of the code, repeated the checks on real processes. No letter was lost, doubled, reordered or given a false state outside the stated limits.

| Check | Commit | Size | Result |
|---|---|---|---|
| This record, seed 5207 | 548e53e | 36 runs, 99,056 messages, 1,072 faults | 35 held, and one was late. |
| Again, seed 5208 | c564b92 | 36 runs, 97,437 messages, 1,159 faults | 35 held, and one was late. |
| Twelve of its runs, on lost disks, clocks and upgrades, seed 5209 | 28fbba3 | 32,909 messages, 381 faults | All held. |
| The audit, seed 52081 | 548e53e | 17 networks, 58,205 messages, 1,739 faults | 16 held, `coast` among them. `ring` failed. 130 findings after machine images were counted apart. |
| The fault scripts | 548e53e | 200 | 185 held, 4 failed as limits, and 11 stopped in their set-up. |
| This record after the last fixes, seed 5301 | c2e35c0 | 36 runs, 100,945 messages, 1,024 faults | 35 held, and one was late. |
| The scripts on true states, guards, load and links | c2e35c0 | 16 | 14 held, one failed as a limit, and one was stopped before its end. |

Every mixed town with 891f273 held, and the stores of all four releases opened whole at all four commits.
100,000 handled messages each way took at most 21 MiB, and an alert to 20,000 names took 9. A catch-up after 50,000 each way fetched 2.1 MB, and an urgent letter took 23.8 s.

These were the failures:

- **A restored sender of bulletins still got a false 403 in two cases.** With no friend in reach it answered 503, as afb467b intends.
  But at 548e53e it said 403 if it learned only another name's permit and then restarted. The fix, 1ed301f, said 403 if the node lost `data/` after the restore.
  Each had guessed from one sign that the permit might be missing. Since 1cb689d the answer is 503 whenever the node is behind, and all three cases held at c564b92.
- **Three nodes on 9,600 bit/s were late on all three seeds,** which is the known issue. One letter settled 31 s after the last fault, and two calls had no answer in 24 s. At c2e35c0 three more had none.
- **The audit called one letter on `ring` late.** Its sender's only friend was killed within 19 ms of the offer, the 202 counted one copy, and the sender was then wiped. That is "The last copy".
  The key was repeated at 100 s, and the letter came 0.7 s later. The judge had counted a copy at the dead friend, and so timed the first offer. c564b92 mends the judge. Judged again, the 17 records differ in that finding alone.
- **Four scripts fail as stated limits:** `two_lost_disks_fail_mail_that_never_left`, `kb20_cancelled_letter_is_pending_again`, `kb18_repeated_key_arrives_twice` and `kb16_image_shows_acknowledged_mail`.
  Only the first was played at c2e35c0, and it failed again: none of five letters arrived, and their sender said `unknown`.
- **`cancelled_mail_keeps_costing` has no verdict at c2e35c0.** The tester ran out of time, and stopped it after 444 s of about 505.
- **With no date, each restart can take 5 minutes from an age** (c2e35c0, in virtual time). One restart lost at most 4 min 47 s, over 420 moments. After ten restarts 4 minutes apart, 41.5 minutes read 5.
  This is the known issue of restarts with a wrong clock. `TestAnAgeOutlastsARestartWithNoDate` fails without its fix, but does not pin the 5 minutes: it passes with 25.
- **Ten scripts stop in their set-up, as before.** Their [carried-over forms](bugs/scripts-that-were-carried-over.md) all held.
- **`memory_grows_with_mail_to_an_absent_name` stopped in its set-up too.** It needs 2.1 million offers taken in 170 s, and the tester had put twelve scripts on four cores.
  Played once more, alone and unchanged, it held in 110 s, with 377 MiB and then 386.

The audit and the other scripts were not played again after 548e53e. Besides the list above, this record does not judge these statements of the manual:
a link's cap, the quotas of bulletins and couriers, the memory budgets, the reason in `waiting_for`, and that 843aa44 links to today's nodes.
