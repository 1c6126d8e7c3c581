# Overload without turns, and backlogs at the rate of their cut

Figures are from the simulator, one run each. Seeds are the survey's at 60 nodes. A seed's count moves widely with any change of timing, and other parts changed between the tables.

## What could go

Each mechanism of 891f273 was left out in turn, on 49 floods. A difference of two or three seeds is probably noise.

| Without | Nothing | Allowances | Thin rates | Stock | Lanes | Turns | Cuts on marks | Shares |
|---|---|---|---|---|---|---|---|---|
| Seeds that fail | 8 | 25 | 15 | 12 | 11 | 11 | 9 | 8 |
| Violations | 662 | 3,750 | 2,187 | 1,397 | 1,747 | 571 | 579 | 665 |

The clinic's tests need shares. So the sender's turns and the window's cuts went (ffc17af), which was 365 lines with their tests. Of 46 other floods, 4 then failed and not 6.
A cap of 16 kB on mail for all silent names drained 70% sooner, but only by refusing a home that is cut off. It was not taken.

| | With turns and cuts | Without | And such mail takes the lane for backlogs |
|---|---|---|---|
| Two nodes each write to 800 names at once: p99, s | 4.7; 4.2 | 3.6; 2.0 | |
| A letter while an alert's 2,200 homes return, on 32 kbit/s | In time | Over 30 s | In time |
| A town floods its bridges: the light sender's slowest of 21, on three seeds, s | 0.5; 0.5; 0.9 | 5.5; 0.6; 3.5 | 2.6; 0.4; 2.5 |
| Bystanders' p99 there, s | 0.3; 0.3; 2.2 | 0.3 | 0.3 to 0.4 |
| Control traffic there, B/s | 149 to 184 | 172 to 226 | 176 to 247 |

**The cost** is that light sender, and control traffic in such a flood. With the first form of [the new prices](splitting.md), the first seed had 2.2 s and 368 B/s.

The deletion uncovered three faults:

- Letters of 905 to 1,808 bytes passed as light, but were never counted as light. Some other refusal had always come first.
- A flood that its own path's rate refused never got the shorter patience. It kept 35 s of mail waiting, which filled a small disk.
- With no bound at all, a stream's window filled every bridge's queue. [splitting.md](splitting.md#a-backlog-on-a-stream) has the bound that took the cuts' place.

## Backlogs

| 820033, a chain of twin bridges of 10 to 76 kbit/s | Violations | Drain, s |
|---|---|---|
| Before | 1,169 | 1,212 |
| A window of twice the allowance. The queues had been empty, as each sender had one datagram on five bridges. | 287 | 967 |
| Of eight times. A third of the pieces then crossed twice, having been overtaken on the twin. | 1,688 | 1,394 |
| Twice, on later code | 588 | 959 |
| And no sag or load is told to a friend far uphill. Adverts on the loaded side of the thinnest bridge went from 75 kB to 3. | 165 | 851 |
| And an overtaken piece gets 10 s more | 38 | 820 |
| And eight times the allowance | 0 | 792 |

As built, a long backlog keeps a first window whatever its allowance, and an overtaken piece gets two more round trips.

**A crowd's first seconds.** Each sender may accept 20 s of a thin way, and word of a load takes a second or two. In 820023, 46 senders accepted 230 s of their bridge.
Now a burst waits 2 s once it has 2 s of work under way. That seed's drain went from 81 s to none, and that of 810043 from 281 s to 32. A smaller lead would have refused a lone burst, which is safe.
At first the wait also held a burst whose way was only assumed to be thin, and 830215 had 742 refusals for that. It also took one large letter behind a short one for a burst.

**Needless refusals.** A refusal marked its sender as heavy for 30 s, so each ordinary letter was refused for the sake of the last (820078). That is now 2 s.
And a throng's heavy senders counted as light mail, so a link refused all light mail while that lane was empty (810043).

## Tried, and not kept

| Design | Result |
|---|---|
| A link with 45 s of work at the highest price counts as 20 nepers longer, so that mail takes a far detour | 820159 went from 243 violations to none, and 830119 from 183 to 61. But 820033 went from none to 725, and the drain of 810037 from 551 s to 2,133. |
| A cable makes up 2 nepers of sag at most | No failing seed passed, and control traffic rose by a fifth. |
| A thin link with a backlog is priced by its queue alone | A third less control traffic, but 820071 drained in 140 to 191 s and not 120. |
| A ceiling for the price that grows with the queue | No gain. |
| A largest window of 512 datagrams | It filled a small disk in a flood. |

## What is left

Of the 240 seeds from 830000, only the 95 with floods were played. 23 failed before this work, and 18 do now. The kinds come from each seed's refusals, and the bytes of its fullest links.

| Kind | Seeds | What was seen |
|---|---|---|
| A stream or a crowd is refused by the rate of its copies or its one way | 830024, 830048, 830070, 830180 | In 830180 about 780 letters of 800 bytes a second need three times their bytes on the sender's links. The judge counts no copies, so it sees no overload. The first refusals come at the lead of 384 KiB, before any rate is known. |
| A backlog of 16 kB letters needs a few percent longer than the judge's queue | 830145, 830168, 830193, 830209 | In the two longest the bridges are 91 to 98% full, nearly all with bodies. The judge allows 200 bytes for each 1,000, and a piece has only 760. Over 2,000 s, the 30 s of slack are 1.5%. |
| A far detour has room | 830075, 830119 | The other way is over 24 nepers longer, which no price can span. |
| Twin bridges are unevenly full | 830223 | 82% and 55%. |
| Copies take half of a thin leaf's link | 830181 | 405 kB of copies and 377 of bodies on 28 kbit/s. |
| One to four light letters are refused as a flood ends | 830052, 830064 | In the first, a link of 10 kbit/s is still full of light mail. In the second, the sender was refused a second before. |
| A second large letter is refused by its name's share | 830152 | |
| Refusals that were not traced | 830081, 830160, 830171 | |

830064, 830081 and 830160 passed before, and eight others failed only then. The target was 4 seeds. The first two kinds need fewer bytes or a judge that counts copies, and not another rule for overload.
