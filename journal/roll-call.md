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
