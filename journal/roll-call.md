# Counting a roll call's answers

**Problem.** Answers are ordinary mail, which any program may free. The count must outlive that, and a lost disk, and add nothing to the outbox.

The options were reasoned, and only the last was built.

| Design | Why it lost |
|---|---|
| Count the inbox at each question | An acknowledgement erases the answers. |
| A file | It goes with the disk, and the answers have been freed. |
| A named reader that writes notes | Its mere existence changes when other programs' mail is freed, and it works on every arrival. |
| A note for each answer | 40,000 notes in memory for each roll call. |
| **Up to 2,048 notes for each question, by a hash of the name, written in the same event as any freeing** | |

An answer takes 7 bytes. The notes are in the log before the acknowledgement, so no crash keeps the second without the first. The counter's cursor is only in memory: counting again gives the same result.

Only the asked node can answer. The id of its letter is a keyed hash of the alert and its name, so the counter works it out from the answer's sender, and needs no index.
An alert that asks the rest again replies to the first, and an answer to either counts for both.

## Measured

`BenchmarkRollCall`, in the simulator, on a calm coast with seed 1 and no other mail. The office is the node with the most fibre, and the tally is read once a second.

| Homes | Until 99% are counted |
|---|---|
| 200 | 1 s |
| 1,000 | 2 s |
| 4,000 | 5 s |
| 12,000, at 7f79540 | 20 s |
| 40,000, at b5e08d4 | 59 s |
| 40,000 with seed 990701, at f270e18 | 66 s |

The target for 40,000 is 60 s, so one seed meets it with no room, and **a new one misses it.** The first had 320 to 910 names a second, by 10 s, and the second 530 to 730.
In the second the answers were never over 900 behind the questions, so the pace is that of the alert. With at most 1,000 letters in flight, that rate means 1.4 to 1.9 s for each.

With 6,000 homes and four groups, up to 800 of the 1,000 letters in flight waited for their look-ups, most of them in line. Two changes were tried there, once each, and neither was built.

| Change | Seconds, from 9 | Why not |
|---|---|---|
| 3,000 letters in flight, and 512 look-ups in place of 128 | 6 | It triples their memory, and queues hundreds of packets at many more relays. |
| The list in random order, and not town by town | 7, on later code | The line of look-ups stayed as long. |
