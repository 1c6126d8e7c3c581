# Remembered mail is packed

## The problem

A node remembers its last 100,000 outcomes and 100,000 ids. Each was a struct in two Go maps, and a full record in the log.
So a node with 32 MiB died after 36,500 letters each way, and again at each start (F54). After a lost disk, a week's mail was 17 MB to fetch,
which took 210 s on six links of 128 kbit/s (F56).

Those runs send 100 letters at a time, which hid the larger cause. A letter each way that travels alone makes about seven batches, and the log's index took 250 bytes for each.

## The design

No rule of mail changed. The same records exist, under the same marks.

| Part | Before | After |
|---|---|---|
| An outcome in memory (`outbox/ledger.go`) | about 300 bytes | 45 |
| An id in memory (`inbox/ids.go`) | about 300 | 27 |
| Each in a trimmed log, as a brief (`maillog/brief.go`) | about 50 | 18 and 10 |
| A batch in the log's index | 250, with no bound on their number | 200, and about 13,000 of them |
| A batch in a keeper's index | 56 | about 10 |
| A start | a struct for every record, and a map of all marks | tables that are sorted in place, and a bitmap |

Those are sizes by layout. Measured after 130,000 keyed letters each way, a mailbox's heap was 34 MB with only the outcomes packed, and under 10 MB with the ids too.

An id is 72 bits of a salted hash of its sender and tag. A new letter that matched one of 100,000 would be lost, which 40,000 busy nodes would see once in 400,000 years.
With 64 bits it would be once in 2,000.
A verdict becomes a brief just when one with no key would be dropped. So whatever is right for letters with no key stays right.

Mail that waits is still in structs. The node reads its memory limit, and refuses more than fits. A name is refused once it has a large part of what is left, or dead names would keep out live mail.

## Results

Real processes, three nodes, one run each on a loaded machine. Anonymous memory at its peak, and the node's processor time.

| Phase | 891f273 | Packed |
|---|---|---|
| 100,000 keyed letters each way, 100 at a time | 95 MiB, 19.6 s | 20.7 MiB, 17.8 s |
| 50,000 more | 114 MiB, 12.1 s | 19.1 MiB, 9.3 s |
| 6,000 more, singly | 124 MiB, 32 s | 22.9 MiB, 37 s |
| A restart | 225 MiB, 1.8 s | 17.3 MiB, 0.4 s |
| A lost disk | 228 MiB, 4.4 s | 23.3 MiB, 0.8 s |

With `GOMEMLIMIT=28MiB` and that history, the outbox refused after 1,343 letters and the inbox was full at 5,593. The peak was 22.4 MiB, through a restart and a lost disk.

In virtual time, a mailbox's live heap in MiB (`go test ./internal/lab/endurance -run - -bench AYear -days 365 -benchtime 1x -timeout 2h -v`):

| | Before: running, starting, disk | After |
|---|---|---|
| A home with 50 letters a day each way, after 30 days | 1.6, 1.6, 0.5 | 0.5, 0.5, 0.3 |
| after a year | not run | 2.1, 1.9, 1.4 |
| A clinic with 5 a minute, after 7 days | 49, 70, 13 | 4.5, 4.3, 2.7 |
| after 30 days | 115, 167, 33 | 9.7, 9.0, 5.7 |
| after a year | not run | 10.3, 9.0, 10.7 |

The disk includes two friends' copies. Both tables are from before briefs lost their last byte.

`BenchmarkBusyMail` times a letter each way with a full history, in three runs side by side:

| Letters at once | Before | After |
|---|---|---|
| 100 | 116 to 135 µs, and 434 bytes written | 56 to 76 µs, and 417 |
| 1 | 648 to 799 µs, and 670 bytes | 517 to 654 µs, and 1,450 |

## How small to keep the log

A round of trims copies all briefs again. With L bytes of briefs and W of waste, a catch-up fetches L + W, and each new byte costs L/W more.
So a small log and cheap copies exclude each other. A busy log keeps about the old ratio. A quiet one trims to W = L/3, with links that are idle.

| Step | F56 on real processes |
|---|---|
| Before | 210 s, 17.0 MB |
| Briefs, and quiet means four times a trim's time by the links' rates | 81 s, 6.9 MB. An unknown rate is a cautious guess, so the log was never quiet. |
| Quiet means the time that the last trim took | 54 s, 2.6 MB. One trim at a time went to the same friends. |
| Trims of briefs are scattered over friends that are about as quick, and an outcome is a byte shorter | 27.3 s, 2.4 MB |
| The same with W = L/4 | 27.3 s, 2.3 MB, so we kept a third |
| A third again, while five scripts shared four cores | 30.7 s, 2.6 MB. Trims had fallen behind, since the script plays its week in a minute. |
| Each brief a byte shorter, on a loaded machine | 24.6 s, 2.2 MB, and 28.3 s, 2.5 MB |
| 72bc1b7; 5125052, under changing load | 28.3, 28.0 and **66.0** s; **60.5**, 28.2, 25.0 and 23.9 s. Both failures fetched over 5 MB, and had played their week fastest. |

The price: the clinic above writes 515 MiB in its first 30 days, where it wrote 146, and each byte goes to two friends. That is about 2.5 kbit/s more.
The time grows with the history and falls with the number of friends: a full history has twice the bytes, and two friends would need three times as long.

### Just after a busy spell

The log's size was printed each second of that script. It ended the week at 3.4 to 5 MB in all three runs, since lulls had let trims carry only 6 MB.
The runs that passed did so because `covered` is false while a trim is under way. The script thus waited about 75 s, in which the log was tidied. A run that saw a gap between two trims would not.

So a trim no longer waits for a lull if it and the copies of mail take under 100 ms together. It fills up to four batches if it has fallen behind.

| Real processes, one run each | The week took | Processor | Log at its end |
|---|---|---|---|
| Only in lulls | 27.3 s | 10.8 s | 5.0 MB |
| One batch at a time | 29.3 s | 13.6 s | 2.0 MB, which leaves about 1 s to spare |
| Four | 33.1 s | 13.6 s | 1.8 MB |

The script then took 25.9 to 26.6 s in six runs, with no such wait. What it costs, simulated with 40,000 keyed letters as fast as they go and then 50 a second:

| Links | The flood, before and after | Its bytes | p99 at 50 a second | The same if trims always fill all that fits |
|---|---|---|---|---|
| 2 Mbit/s | 55.7; 55.7 s | 56; 57 MB | 125; 133 ms | 133 |
| 10 | 19.2; 20.6 s | 57; 66 MB | 53; 68 ms | 111 |
| 100 | 13.5; 14.4 s | 57; 68 MB | 51; 52 ms | 75 |

A storm of 300 nodes at load 40 has the same median and p99, as no log there is that long.

The new test found a second cause. Where links had become slower than their set rates, each request seemed late and went to a second friend too: 1.8 MB crossed for a log of 1.0.
A catch-up now asks twice only when it has asked for everything once. With four friends the test took 41 to 47 s with only that change, 26 to 29 s with only the trims, and 23 to 25 s with both.

Opening before the briefs are fetched would not have helped here, as two thirds of the bytes were waste, and live records may lie anywhere in that. A log that has just been busy on *slow* links is still as large as before.

## Wrong guesses, and what is left

- A bound of 4,096 batches made a node with single letters write 3,162 bytes for each pair, against 655, whether or not it was quiet. Hence 12,288.
- That bound first waited for friends, as other trims do. A node that was cut off then took 30 MB for 40,000 letters, and now takes 8.
- One name first had half of the memory for pending letters, and unconfirmed ones had a fixed share. On a 64 MiB router, two names that were off then kept out all ordinary mail,
  and 1,647 of 4,000 letters to them stayed unconfirmed for good. A name's failed letters now count against it, so it is refused before any must be abandoned. That still happens if many names are off.
- The search seldom trims. So we also ran it with the slack cut to 512 bytes, and with a bound of 24 batches. Neither showed a loss or a wrong answer. Four seeds were late with the small slack, and the same four were without packed tables.
- Not built: opening before the ids are fetched, and a second log for briefs that is not copied again. The second would end the price above. Both change the rules of a catch-up.
- Not packed: what is known of each correspondent, verdicts that their senders have yet to settle, and mail that is converted from format 1.
