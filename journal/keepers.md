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

## In the simulator

`harborline.py --nodes 2000 --seconds 120 --weather hurricane`, seeds 1 and 2: no violation, and no `unknown` among
37,500 accepted messages. At first 25 and 23 offers were refused; those examined had come while their node caught up.
Letting offers wait for 2 s brought that to 0 and 1.

## Costs and loose ends

- A message causes four rounds with keepers (accept, take, settle, acknowledge), each with two friends. The last two could
  be delayed and batched.
- A new keeper needs the whole copy: over half an hour for 64 MiB at 250 kbit/s. A wiped node that cannot fetch its copy
  within 20 s starts blind, and merges the rest as it comes.
- A wiped node fetches from both keepers in full.

## The slower keeper limits a busy node (open)

The second promise check found 129 messages to one busy name up to 58 s late. That name was offered 5% of its links' rate: 3,096
messages and 1.9 MB in 98 s, over nine links of 250 kbit/s and one of 1,000. All of it must go out again to each of two keepers, and
the second keeper's link was full. Replayed in the simulator:

| Design | Late resumes |
|---|---|
| Two keepers, as shipped (seed 1) | 89 |
| Always one keeper, as a test of the cause (seed 1) | 0 |
| Shed the slower keeper after 2 s behind, 1bfc551 (seeds 1 to 4) | 0, 61, 120, 0 |

Shedding also made seed 2251 of the whole-node search lose mail, which was not traced. It was removed in 9f6e74d. A design that stripes
the second copy over several friends would use the idle links, and has not been tried.
