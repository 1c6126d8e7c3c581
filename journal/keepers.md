# Keepers

## The problem

A node cannot tell from its own disk that the disk is old. Friends must hold enough to bring back its mail and to say
whether anything is missing. That has to be quick after an ordinary restart, cheap over a 250 kbit/s radio, and still
work with one friend in reach.

## Decisions

The losers were ruled out on paper.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What does a keeper hold? | A sealed map of the live facts | A log with snapshots | A deletion frees space at once, and a new keeper can confirm changes while it is still being filled. |
| Own disk and keepers: together or in turn? | In turn | In parallel, as first planned | In parallel, a keeper can hold an offer that the disk then refuses, and a restart would send what got a 507. In turn also makes "the keeper is ahead" proof of an old disk. It costs one sync at each end: 10 ms in the simulator, against a median of 160 ms. |
| How does a restart avoid moving the copy? | A ledger of marks and unconfirmed keys | Digests of key ranges | No scan and no extra round trip. With 200 unread messages, a restart moves under 2,000 bytes. |
| When is history complete? | All friends; or a majority with a whole current keeper, behind a fence; or half, if the disk is not known to be behind | A majority always; all friends always | See below. |
| Can mail be read with no link up? | Not if it came from another node and no keeper has it | Settle for the own disk | Its sender cannot get a receipt then anyway, and a wipe would deliver it twice. |

### Completeness

A node with one friend in reach must go on, so any single friend can be the only one that knows something. Then only an
answer from every friend is proof. But every restart next to a dead friend would be blind, and its waiting mail would end
as `unknown`. The first plan was a majority for every boot, which is wrong after any lost disk that follows a spell with a
minority. Asking for all friends whenever the disk is empty, damaged or behind some answer leaves only a rollback that
no reachable friend can see. The fault search met that once in 20,000 seeds. That rule also failed hurricanes of
5,000 nodes: a wiped node next to one dark friend went blind, and mail sent in its 3 s off ended as `unknown`.

The fence (`exactly-once.md`) makes a majority enough for any disk. Three things keep that sound. A friend with a stale
whole copy is not told that it is a keeper until the new copy has begun. A boot inherits only the eras in the vouching
keeper's copy. And a boot on a lost disk adds 4,096 to the roster's version, to pass any that it cannot see. With an
earlier form of this, one of the two failing hurricanes was run again (seed 31): no violation and no `unknown` among
117,678 offers.

### Half of the friends

With a majority, a node with two friends went blind at every restart while one was off. So half may complete a boot, and
a roster is known once more than half hold it. The two always meet. But the fence misses an entry that is on its way as
the roster stops being known, and with two friends one quiet keeper is enough for that.

| A boot is complete with | Failures in mail seeds 600000 to 619999 | `unknown` in 3,000 whole-node seeds |
|---|---|---|
| A majority | 2 | 705 |
| Half, on any disk | 17 | 562 |
| **Half, unless the disk is known to be behind** | 0 | 627 |

The rows are not like for like. The last has two more fixes, for causes behind one of the 2 and three of the 17, and the
first two counts of `unknown` are from before all the fixes. A boot with just half takes a blind id, since the other half
may have served a boot that it does not know. What is left is a rollback that the half in reach cannot see: 1 in 40,000
fresh seeds.

### How long to wait

Simulated, on the Leipzig graph in a hurricane of 200 s, seeds 3, 4 and 5. No run had an `unknown`.

| Wait before a blind boot | Slowest probe | Slowest resume |
|---|---|---|
| 15 s | 10 s | 28.2, 13.7, 8.9 s |
| 15 s | 5 s | 28.4, 13.1, 7.7 s |
| **10 s** | **10 s** | 15.9, 13.1, 15.8 s |

28 s is too near the promised 30. Faster probes were the wrong guess.

## What the fault search found

| Bug | Seeds | Fix |
|---|---|---|
| A write that failed and was retried counted as kept before the keeper had it | 1 of 10,000 | The log records the last ticket that was durable without it. Put back, this bug fails none of 1,000 seeds, so it has a test of its own. |
| A late page for an earlier boot's pull ended a fetch early, and an accepted message was lost | 1 of 6,000 | Pulls are numbered from a random start. |
| A full keeper refused a parcel, and wrote it when space came back | 1 of 6,000 | A failed batch drops friends' parcels. |
| A dead boot's parcel changed a copy after the next boot had merged it | 1 of 20,000 | A keeper takes parcels only from the boot that last asked. |
| After a rollback, the slower keeper to answer had an unconfirmed entry that had since been taken again | 1 of 30,000 | At first its surplus was ignored, which could lose mail. Now it is merged, and the double is not shown. |

The second to fourth causes were inferred from traces. A fix changes what a seed does, so a seed that passes afterwards
proves little.

Two more came from the whole-node search.

| Seed | Bug | Fix |
|---|---|---|
| 4382 | A node and one keeper were rolled back together, and that keeper vouched before the other was heard. | A keeper that finds its disk old withdraws its copies, and a boot waits 4 s for a second keeper that seems to be running. If it stays silent, this can't be told from an ordinary restart. |
| A hurricane of 40,000, seed 601 | A node died just after ten of its twelve friends, restarted beside one cut link, and one message never arrived. By the faults' times its last keepers had no whole copy; that run was not traced. | A disk that no answer is ahead of needs no whole copy. |
| 9967 | A node was wiped again before its new keepers had a copy, and took its history for lost. | Keepers hear of a roster first. An empty keeper that knows it, or one that is being refilled, has lost nothing. |

## In the simulator

`harborline.py --nodes 2000 --seconds 120 --weather hurricane`, seeds 1 and 2: no violation, and no `unknown` among
37,500 accepted messages. At first 25 and 23 offers were refused; those examined had come while their node caught up.
Letting offers wait for 2 s brought that to 0 and 1.

## Costs and loose ends

- A message causes four rounds with keepers (accept, take, settle, acknowledge), each with two friends. The last two could
  be delayed and batched, but a client that acknowledges before it reads on would then wait that long for each message.
- A new keeper needs the whole copy: over half an hour for 64 MiB at 250 kbit/s. A wiped node that cannot fetch its copy
  within 20 s starts blind, and merges the rest as it comes.
- A wiped node fetches from both keepers in full.

## The slower keeper limited a busy node

The second promise check found 129 messages to one busy name up to 58 s late. That name was offered 5% of its links' rate: 32
messages and 20 kB a second, over nine links of 250 kbit/s and one of 1,000. All of it must go out again to each of two keepers, and
the second keeper's link was full while eight stood idle. `busyCoast` in internal/lab/search rebuilds that case. All figures here are
from the simulator, unless they say otherwise.

Two things were wrong. One link capped the node. And every receipt waited for the keepers, even one that only counted pieces, so a
body of 64 KiB needed a wait of several seconds for each window.

### Options

| Design | Result |
|---|---|
| Shed the slower keeper after 2 s behind, 1bfc551 | 0, 61, 120 and 0 late on four seeds of the recorded case. It also lost mail in search seed 2251, which was not traced. Removed in 9f6e74d. |
| Stripe the copies over many friends | Not built. A boot would need every friend for a complete history. |
| Show an entry before a keeper has its body | Not built. It changes what `delivered` rests on, and does nothing for a busy sender. |
| **Detours:** frames go through other friends while the keeper's link is full | Chosen. Who holds what, and when a change is safe, stay as they were. |
| **Landings:** tell the sender what has come, ahead of the receipt | Chosen, with a limit. |

Late resumes on seeds 21 to 26, with each part switched off in turn. Landings had no limit yet.

| | Neither | Landings | Detours | Both |
|---|---|---|---|---|
| Takes 32 a second | 5 to 32 | 16 to 263 | 0 | 0 |
| The same, and no two of its friends are linked | 14 to 40 | 30 to 303 | 0 | 0 |
| Takes 64 a second | 833 to 1,964 | 2,732 to 3,588 | 0 to 40 | 0 |
| Sends 32 a second | 4 to 259 | 12 to 318 | 0 | 0 |

At 32 a second, the share of all mail that came within 2 s rose from 68 to 79% to over 97%. On real processes, the audit's coast with
seed 7 had no late mail for the busy name. On a reference storm of 1,000 nodes at load 10 the p99 stayed at 568 ms, and the overhead
at 9.8 kB a message.

### Wrong guesses

- **Landings alone made it worse.** The wait for the keepers had been holding large letters back. Without it the backlog grew to its
  limit, and small mail was late too. Keeping landed letters in the window from 128 KiB on did not help. Sending no landing from
  256 KiB on gave 2 to 29 late with no detours, and still none at 64 a second. From 128 KiB on, one seed in six failed at 64 a second.
  Landings cost 7% more overhead at that rate, since each comes on top of a receipt.
- **A friend's best way to a keeper is mostly back through its owner.** With no friends in common, two seeds of six had 79 and 169 late.
  A relay now passes over the packet's sender if any other way leads uphill.

### What is left

- A keeper that only its own link reaches still caps the node. A hub with nothing but leaves has no detour.
- On seeds 41 to 46, two busy senders had 2 and 3 offers refused during the cut. No message was late.
- Four senders flooded the busy name with 1.4 Mbit/s. The last accepted message came 19 to 88 s after the repair, against 28 to over
  99 s before. In the slow runs, what limited it was one or two full links on the way in. The keepers' ways had room.

## Large bodies on slow links

A body crosses to its sender's keepers, to the destination and to its keepers in turn. The whole-node search counts what is late for
that reason as `slow_copies`. Nearly all cases have a link of 64 kbit/s, and in nine of ten the late message is large or follows a large
one of its own sender, which it may not pass.

| Design | `slow_copies` in seeds 1 to 3,000 |
|---|---|
| Before | 570 |
| Detours | 516 |
| And landings | 532 |
| **And a parcel ends before a large batch** | **486** |
| And a body goes to the keepers' memory while it arrives, cce0ad6 | 399 |

The last cost 200 lines and a nonce that was used before its record was known. Small mail at a busy node waited behind the instalments,
which took its median from 0.33 to 0.43 s, and the storm's p99 did not move. It was removed in d9278d6.

Two tests of the cause, on a later commit that had 512: one keeper in place of two gave 384, and a least window of six pieces gave 560.
So most of what is left is a sender with one slow link, which has to carry the keeper's copy and then the body.

In seeds 1 to 10,000 at the end, the count was 1,528, and 1,863 with all three parts switched off.

## When every friend is slow

Two rounds of the audit on an [overloaded machine](overload-of-processors.md#two-rounds-of-the-audit-at-once) gave 408 and 92 offers too few
copies, and left two without an answer for a minute. The first guess was that nodes took their own lateness for their friends' silence. But
the count of link deaths hardly moved with the load, and a hub's commits took seconds. A test in which only the friends' disks are slow gave both:

| Friends | A sync takes | Before |
|---|---|---|
| 1 to 3 | 5 or 8 s | The last keeper was dropped after about 4 s, and the node settled for its own disk. |
| 3 | 3 s | A change took 33 s. |
| 12 | 3 to 8 s | A change was not safe after a minute. |

Each keeper was dropped just before it confirmed, and the next started afresh. An answer that came after the drop taught the node nothing,
and what it did learn was capped at 2 s and soon forgotten.

Now a keeper may be silent for twice the slowest recent answer, late ones included, up to 20 s. That memory halves in 10 s. A node with no
keeper waits 20 s for a friend whose link is up, where it waited 3 s and only for a new link. If the link has just failed, it waits as long as for an
answer. In the test every change then reaches a friend, within five times the length of a sync.

Ruled out on paper:

| Design | Why not |
|---|---|
| Refuse an offer that has waited too long | A keeper may have it by then, and would bring it back after a wipe. A refused offer must never be sent. |
| Wait for as long as the link is up | One friend with a hung disk would stop the node for good. |
| Raise the cap on the old measure | It times resends too, so a lossy link would stall. |

In the simulator, four storms and hurricanes of 1,000 nodes, one storm of 2,000 and Leipzig gave the same figures as before, and Aachen a p99 of
1,968 ms against 2,014. In search seeds 1 to 10,000, erased messages fell from 3,639 to 3,279. `slow_copies` rose from 1,556 to 1,645, and `unknown` from 49 to 55.

What is left:

- A 202 still says `copies: 1` beside a working link if that friend has been silent for 20 s, or if the node's copy takes longer than that to come back from it.
- By reading: a repeated offer is told the present number of keepers, even if a new one has yet to get that message.
- An offer waits for the node's own disk without limit, since a write that has begun cannot be refused.

## Slow disks and a backlog

The audit failed seed 4127 at b615878. Three large simulations had the machine's other cores, and a 202 took 0.6 to 1.5 s in place of 25 ms. A flood's backlog of 1.3 MB then drained at
16 KB/s over a link of 1 Mbit/s, and four letters were up to 0.5 s late. Routers with flash have such disks every day, so we played that record's scenario in the simulator with slow syncs.

| The last flood letter arrives at, in s; four seeds | Syncs of 5 ms | About 250 ms | About 400 ms |
|---|---|---|---|
| Before | 85.4 to 85.9 | 92.9 to 94.6 | 101.2 to 102.4 |
| Senders' shares allow for slow syncs | 85.4 to 86.0 | 91.5 to 92.5 | 100.0 to 103.5 |
| A keeper applies all the parcels that it has in one sync | 85.3 to 86.7 | 92.4 to 94.4 | 100.7 to 105.7 |
| Both | 85.3 to 86.7 | 91.2 to 93.8 | 100.5 to 102.8 |
| The second, and frames are acknowledged ahead of a slow sync | 85.3 to 86.7 | 88.5 to 91.5 | 93.9 to 97.8 |
| **All three** | 85.3 to 86.7 | 87.9 to 90.7 | 90.5 to 91.7 |

With slow syncs the drain begins at about 76 s. My first two guesses each changed nothing, because the narrowest limit was a third: a keeper sent no report while it synced, so only one window of
24 frames came in each sync. The other two limits lay just behind it.
