# Backlogs

Figures are from the simulator, unless they say otherwise.

## The problem

The audit found that mail accepted during a partition drained at 13 to 22% of the rate of the name's links, and unevenly.

The cases here are the audit's two coasts, 18 coasts of 100 nodes with 1 to 12 senders and bodies of 600 bytes to 64 KiB, four lines
and two grids. Each is cut for about 45 s, and measured for 40 s after the repair. Meanwhile others send small mail to the same name.
The **ceiling** is 40% of the name's links, or 80% if it has one friend, and at most 80% of the narrowest cut. A copy's frame has 17% of
headers, so the 45% first assumed can't be reached. Answers and acknowledgements take more: with every link full, a name got 89% of this ceiling.

## What limited it

| Measured | Cause |
|---|---|
| Each parcel spent 100 to 250 ms with all its frames sent, and under load parcels grew to 2 s. | One parcel at a time. A sender's record changes with each letter, so a parcel could not end early. |
| The backlog swung between 0 and 256 KiB every 6 s. | Nothing slowed senders until landings stopped. Then all stalled, and all halved. |
| Windows of 5 to 20 pieces on paths with room | Any one mark halved a window, and it grew by one piece a round trip. |
| A sender with 2,500 kbit/s of links stayed on one of 250, at a price of 16. | It was at the rim of the field, and heard it from one friend. |
| 1.5 Mbit/s over links of 20 Mbit/s and 25 ms | 24 frames a round trip to the keeper |
| About one receipt and one landing for each piece | Each burst asks for an answer, and bursts were one piece long. |

## Options

Mean share of the ceiling, one run for each case. The cases differ between tables, so compare only within one.

| 16 cases, each row on top of the last | % |
|---|---|
| Before | 51.3 |
| Only the last of the receipts that ripen together | 53.1 |
| Answers echo the newest stamp | 52.7 |
| Cuts by the share of marks, faster growth, and bursts | 55.6 |
| Up to three parcels on their way, wider windows, and detours for the keeper that is behind | 64.6 |
| The destination marks senders that have too much waiting | 61.6 |

The echo gained no rate. It stayed since the landing for a piece that fills a hole was otherwise thrown away as overtaken.

| 16 other cases | % | Slowest sender over fastest | Small mail, p95 in s |
|---|---|---|---|
| Marks from the destination, a way round at the rim, and eight parcels | 64.6 | 0.68 | 1.87 |
| And parcels packed every 16 KiB | 64.9 | 0.65 | 1.70 |
| That, and copies go round a relay's full link to the keeper | 67.0 | 0.64 | 1.62 |
| That, with more time for a detour instead | 67.2 | 0.67 | 1.60 |
| More time for a detour, and **a share in each landing** in place of marks | 68.1 | 0.70 | 1.24 |
| **All, with growth by time and cuts by the square of the marked share** | 68.9 | 0.69 | 1.22 |

Marks from the destination came a second late, so the backlog still swung. A share acts on what the sender can count itself. It was no
worse in any column, so the marks were never committed. The way round took its one case from 14 to 34%, and a second from 53 to 71%.

| Tried and left | Result |
|---|---|
| Fixed windows of 16 to 128 pieces | 58 to 63%, against 61%. Small mail's median went from 0.8 s to 2 to 3.6 s. Larger windows alone are no cure. |
| Two parcels on their way, not three | 57%, against 61% |
| Marks at 400 ms of queue, not 150 | 63%, against 61%, and small mail's median 1.2 s |
| A way round anywhere in the field | 65.2%, against 64.8% |
| A window of 512, with growth twice as fast | The long fast line went from 28 to 31%. |
| One copy out, which a friend passes to both keepers | Not built. It would nearly double the ceiling, but parcels are sealed and placed for each keeper. |

After a rebase, the new test found two senders at 128 and 192 kbit/s. One had overshot while its window doubled, and gave way by 8% a round trip.
A mark at that stage now halves the window, which gave 141 and 173.

## The result

97bea65 against the same with these changes, on a simulator seed not used before. Rates are bodies in kbit/s, from the first arrival.

| | Links | Before | After | Each sender, before | After |
|---|---|---|---|---|---|
| The audit's coast, 4127 | 4,250 | 993 | 1,412 | 112 to 392 | 302 to 518 |
| The audit's coast, 11 | 3,750 | 642 | 1,001 | 91 to 370 | 259 to 434 |
| Four senders, eight radios | 2,000 | 529 | 704 | 64 to 190 | 143 to 197 |
| Twelve senders behind a cut of 500 | 4,750 | 318 | 302 | 19 to 46 | 17 to 53 |
| A grid, three senders | 4,000 | 1,113 | 1,384 | 307 to 408 | 444 to 490 |
| A line of five links of 5 ms | 250 | 133 | 164 | | |
| The same, fast | 20,000 | 7,934 | 12,418 | | |
| The same, with links of 25 ms | 20,000 | 1,550 | 4,454 | | |
| All 26, as a share of the ceiling | | 51% | 69% | | |

In the last 10 s, the audit's coasts drained at 37% of their links' rate. On 25 real processes, a grid drained 4 MB at 1,206, 1,072 and
1,153 kbit/s before, and 1,435, 1,453 and 1,366 after. The two versions ran side by side.

### Costs

| 1,000 nodes | Before | After |
|---|---|---|
| p99 in ms in storms 71 and 72, four seeds each: mean and range | 423; 406 to 447 | 426; 411 to 458 |
| Their worst 10 s, mean | 845 | 965 |
| A town's flood: bridges useful; bystanders' p99 | 96%; 336 | 96%; 342 |
| A shelter's flood: share that arrived; kbit/s until the last | 48%; 8,310 | 46%; 6,736 |
| Its bystanders' and light sender's p99 | 2,580; 5,751 | 2,260; 2,925 |

The storms' p99 was higher in seven pairs of eight, by 11 ms at most. On an earlier base it was lower in two of two. The shelter's flood lost
1 to 3 points on every seed. Taking out the way round did not bring that back, and the old window rule did so on one seed of two. The town's
flood has one early refusal that counts as `late_resume`, both before and after.

## What is left

- The first 5 to 15 s are slower, while prices spread a flow over more links. Until then it has about one path.
- A single sender over radios gets 39 to 70% of the ceiling. Senders behind a narrow cut still differ by up to 3.6 times.
- A window of 256 pieces holds a path with a round trip of 250 ms to about 4.5 Mbit/s.

## A flood that filled an inbox with read mail

When 1,000 real processes flooded a shelter with 81 Mbit/s of links, one of its keepers grew by 39 MiB a minute. The shelter showed 139,647 messages as unread, though its
client was acknowledging all along. Freeing them waited for the keepers' backlog to fall under 128 KiB, and a flood keeps it above that. It now goes on in steps of 256.
With the folders in memory, no process then passed 27 MiB. That run still has 2,053 `late_resume`, which [backpressure.md](backpressure.md#a-throng) traces. The simulator
had 18,405 on it at 719caaf, 3,172 before this fix and 6,710 after.

## A flood that a shelter cannot take

Everyone floods `shelter-4` of the calm coast of 1,000 with 4,700 messages a second, which is 30 Mbit/s of bodies. It takes 1,990 a second.
The 121,459 `late_resume` in [backpressure.md](backpressure.md#a-throng) are from a run of 70 s: 113,894 refusals and 7,565 late messages.
These runs last 120 s, one each. No code was changed.

| | Before senders paused | f9d980c | That, with the shelter's fibres at 100 Mbit/s |
|---|---|---|---|
| `late_resume` | 334,679 | 220,794 | 63,423 |
| Of those, refusals | 143,748 | 212,148 | 54,301 |
| Messages over 30 s late | 190,931 | 8,646 | 9,122 |
| Mail to other names | 0 | 0 | 0 |
| Messages taken a second | 2,000 | 1,990 | 3,500 |
| Bystanders' p99 in ms; all arrived | 2,394 | 348 | 373 |

**The keepers' copies are the limit.** The shelter's fibres to its two keepers are both 95% busy, and its other two under 10%. No other link was
90% busy in more than one sample of 20, and no relay had over 30 bodies waiting for a link. So the spread of the flow is not at fault.

Wrong guess: this is the ceiling of 40%. The shelter has 82.75 Mbit/s of links, so that would be 33. The ceiling needs detours that can spread the copies
over all the links, but the four fibres meet only at the shelter. Without its own fibre, one keeper can be reached at 4.9 Mbit/s at most, and the other at 15.7.
The two spare friends have 6.1 each. So any pair of keepers has one that can get 26 Mbit/s at most, and a whole copy of the flood needs over 35.

**Without that limit the flood still could not pass.** The shelter and the eight nodes that fibres join to it have 64 radios and uplinks to the rest, with 34.9 Mbit/s
after losses. By the checker's count of bytes they are offered 37.2, and a perfect queue there grows from 5 s on, to 7.5 s of work. With wider fibres, many of those links are 90% busy.
Every violation's sender is outside that cut. The checker tries the two ends, their towns and the narrowest cut between one sender and the name, and so misses it.
It exempts only the town that lies behind two bridges. The overload is slight: with that town held to its bridges, the other three would just fit, at 95% of the cut.

What is left:

- The late messages were all offered in the first 31 s, and 8,029 of them from 10 to 20 s. Their median wait is 42 s, and the longest 107 s.
  Why their senders took that many was not traced.
- The checker could try one more cut for each name: the narrowest between it and all of its senders together. The figures above suggest that it would exempt this flood. That was not run.

Both were taken up later. [backpressure.md](backpressure.md#near-senders-late-mail-and-the-roll) has the results.

## How much to accept for a silent name

Draining faster could not pass the audit. A silent name gave each sender 48 MiB, so four flooders held 2 to 12 MB at the repair. The fix is to accept less.

The cases are 36 nodes, cut in two from 14 to 58 s: a grid, a mesh of radios and hubs, where the name has 1 to 2 Mbit/s of links, and a grid of 20 Mbit/s.
Either 1, 4 or 12 senders offer three times the name's links, in bodies of 600 bytes, 16 KB or 64 KiB, from 5 or 20 s until 60 s. Nine more are the audit's own
scenarios. A case is late by the audit's rule. Each is one run.

| Rule | Late, of the 45 begun before the cut | Of the 36 begun in it | The audit's `grid` 11: backlog, last arrival, due |
|---|---|---|---|
| 48 MiB | 35 | 31 | 7.1 MB, never, 128 s |
| A lead of 384 KiB or 1.5 s of the slowest link, over 1,500 bytes a second | 8 | not run | 1.5 MB, 91 s, 98 s |
| With 3 s of the link, and only 8 s of its measured rate for a path that was refused offers | 4 | 10 | 1.0 MB, 82 s, 96 s |
| **That with 1.5 s, and 256 KiB of large letters are judged even if under eight** | 2 | 8 | 1.1 MB, 84 s, 96 s |

The quota is a leaky bucket, and not a total that grows with the silence. Else one letter, an hour's wait and then a flood would get 5 MB at once.
It is rebuilt at a restart from the letters' own times. That a path was overloaded is not, so a restart gives back the lead of 384 KiB.

**Still late** are twelve senders to the radios or the grid, in eight cases, and bodies of 600 bytes on fast links, in two. A flood that begins in the silence looks like the
burst that must be accepted, and a fast node must take 100,000 small messages. Four senders that begin in the silence have as little as 3 s to spare.
The name's own link rates, in its record, would cover a fast sender and a slow name. That was not built, and would not cover many senders.

On real processes, `grid`, `coast`, `hubs` and `flood` passed with seeds 11, 4127, 90533 and 60217, which was new. No letter was left that was not yet due. The flood's last
letter came 5, 16, 11 and 6 s early on `grid`, and 11 s or more on the others. `grid` 11 drains at only 19% of its name's links, which was not traced.

| Before, after; with the changes for [a throng](backpressure.md#a-throng) | Refused | p99 in ms |
|---|---|---|
| Storm, 2,000 nodes | 0, 0 | 478, 481 |
| Storm, 10,000 | 0, 0 | 567, 564 |
| Hurricane, 2,000 | 0, 0 | 1,576, 1,566 |
| Hurricane, 1,000 at load 6 | 0, 0 | 650, 658 |

None had a violation. The test of drain rates had built its backlog with a flood during its cut, which is now refused. It gathers the same letters slowly while the name is off,
and keeps its cut of 30 s and its limits. A first try had one cut of hours instead. It failed on the fast path, where the first letter came after 5 s: a link that is long dead is dialled only every 8 s.
