# Every friend hears of a letter that waits

Figures are from the simulator, unless they name real processes.

## The problem

Two friends keep each letter. If both were dark after a lost disk, the [half-open node](half-open.md) knew nothing of it, and sent new mail to the same name.
The old letter could then never arrive, though its friends came back with it a day before its deadline. Version 0.6 had waited for them.
Four other friends had been on all the while, so this was no limit: they could have been told.

## Options

| Option | Verdict |
|---|---|
| Wait unless a friend in reach has the end of the log | Nothing shows where the log ended, and a clinic that has lost both keepers would send nothing. |
| Name the waiting letters beside the marks that every friend stores | Each mark would repeat the whole list, and a second loss would have to carry it on. Only reasoned. |
| A short record for each letter, in a batch that every friend gets at once | It leaves only a link's delay uncovered, but nearly all of those letters arrive anyway. See the table. |
| **The same, once a letter has waited 1 s, or as soon as mail piles up for a name that has not answered** | Chosen. |

A note is a record like any other. So it needs no new message, friends on version 0.6 keep it, and the half-open outbox treats it as the letter in hand.

| 300 nodes, 120 s | Bytes a message besides mail | Syncs a message | p99 |
|---|---|---|---|
| Storm (`gen --seed 7`), no notes | 7,492 | 28.9 | 303 ms |
| After 1 s | 7,532 | 29.3 | 303 ms |
| The same, with a note of each end (built) | 7,578 | 29.6 | 302 ms |
| At once | 9,206 | 42.6 | 298 ms |
| Hurricane (`--seed 8`), no notes | 9,081 | 29.7 | 255 ms |
| After 1 s | 9,215 | 30.9 | 247 ms |
| The same, with a note of each end (built) | 9,313 | 31.9 | 247 ms |
| At once | 10,847 | 42.8 | 244 ms |

Those runs give a commit 5 ms, and work no time. On cheap flash or busy processors, half as many syncs again would not be free. `noteAfter` is the one constant that chooses.

## Details that tests demanded

- **A trim would give the note to two friends,** and have the others drop it. So it is written anew.
- **A cancel may be dark while its note is in hand,** which would hold a name up until the old deadline. So a letter's end is noted too. I had left deliveries out, as the destination's last shows them. A reader of the change gave the destination new keys, and the name waited for a day.
- **A friend that was cut off** gets the latest 32 such batches when it is back. My first version wrote a note only if a third friend was up.
- **On a full channel of unknown rate, notes made mail late.** Letters wait there, and each note went to eight friends over the same channel. Survey seed 830027 had late mail with 16 of 16 dice, against 5 before. I nearly took that for luck, as my first "dice" had drawn other networks. Such a link now gets no notes while its round trip is over 200 ms, and 5 of 8 dice are late where 4 were.
- **A held letter's cancel must wait too.** The model showed its refusal passing the old letter. The code had that rule already.

## On short processors

In [a hurricane of 40,000 real processes](where-the-time-goes.md#the-third-run), a message took 19.6 commits where it had taken 15.9. On a starved machine every letter takes a second, and each then cost a sync at every friend.
The wait for a note, and the gap between rounds, now grow by five times the slowness that the links measure, once that is over 0.2 s. That is 31 s at most, except beside a busy radio channel.

| A hurricane of 1,000, `--nodes-per-core 120 --strain 4.5`, two seeds | Commits a message | Within 2 s, % | Median, ms | Slowest resume, s |
|---|---|---|---|---|
| No notes | 15.2, 15.3 | 91.1, 91.7 | 381, 372 | 11.8, 13.0 |
| After 1 s | 21.2, 21.4 | 86.7, 87.3 | 479, 478 | 16.7, 13.5 |
| Later by any slowness | 16.9, 16.9 | 90.5, 91.8 | 423, 377 | 11.3, 12.1 |
| **Later from 0.2 s of it** | 17.0, 17.0 | 90.2, 91.5 | 404, 405 | 12.0, 11.3 |

With no threshold, a few milliseconds of slowness moved the notes on idle processors too. That gained nothing, and survey seeds 830027 and 43032 then had late mail. Both are near their limits, and that was not traced further.

Where half the disks stall (`--sync-ms 20 --stall-share 0.5`), the notes still take a message from 15.0 commits to 18.6. p99 between the other nodes is 492 ms with them, and 493 without.

## What is left

A letter is still passed if it had no note at the friends in reach:

- It was accepted in the last second, or longer on short processors, and was alone in waiting for its name. On real processes, three letters that are sent in a row just before the kill all arrive. The second one's note does that.
- Those friends are on thin, shared or queued links, whose airtime the mail needs.
- It was in a burst. Each second has room for 64 notes, four for each name, and the latest letters get those.

That is a choice of cost and no proof, so it stays a known issue.
