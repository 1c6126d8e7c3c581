# Readers, tables and judges of a half-open node

[The design](half-open.md) says when a replaced node may take new mail. This entry says how readers, the tables and the judges were fitted to that, and how much mail flows. All figures are from the simulator.

## How much mail flows

    go test ./internal/node -run '^$' -bench ShareThatFlows -benchtime 1x -timeout 3h -flood.seeds 3

A coast of 300 nodes writes to its clinics and shelters for an hour. Then those drown, with the lowest seventh of each town, and are replaced. The homes stay dead.
The table has the share of the next 15 minutes' letters to half-open nodes that were delivered within 30 s. Seeds 1 to 3 have 4,059, 2,072 and 2,666 such letters.

| The clinic's reader | Reads every | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| A program with a cursor | Second | 97.7% | 98.7% | 99.2% |
| A program with none | Second | 96.0% | 97.4% | 98.3% |
| A program with a cursor | 10 minutes | 67.4% | 72.0% | 69.9% |
| The same, after its first visit | | 79.9% | 98.8% | 79.3% |
| A program with none | 10 minutes | 35.5% | 6.9% | 25.7% |
| The page alone | Minute | 97.7% | 64.4% | 92.3% |
| The page alone | 10 minutes | 80.3% | 97.8% | 79.3% |

A program's cursor lets nothing in until the program calls. The page needs no visit, as the node has its place. One run of 1,000 nodes, with a cursor each second, gave 98.9% of 10,302 letters.

The study had estimated 95% for a reader after a second, 23% after ten minutes, and 4% for one that never acknowledges, as the page. It had neither of rules 7 and 8.
A few clinics get most of the mail, so one of them can move a figure far. In the page's worst run, 191 of the 199 senders that waited wrote to one clinic, which had no recent place in hand or could not go on from it. Presumably both keepers of that stretch had drowned. That was not traced, and nor were the other runs.

## What read marks cost

An acknowledgement and a cursor cost nothing new. The page frees nothing, so it stores its place with the read marks, in the same commit.
For 50 texts of 100 bytes that were opened one by one, at a node with two friends:

| Links | Bytes that are not mail, without the place | With it | More for each text | Marking one as read |
|---|---|---|---|---|
| 10 Mbit/s | 160,654 | 165,565 | 98, and no packet | |
| 1.2 kbit/s | 165,957 | 170,053 | 82 | 1.89 s becomes 2.24 s |

Marks at every friend were not built. They would cost an exchange with each friend, and could gain a prompt program one to four points. They may be worth it for the page, if its worst run has the cause that is presumed above.

## Choices

### One cursor with scopes, and no third series

The design gave early entries a series of their own. But an entry's series is part of its place in every list, and an entry stops being early when the node is whole.
So each position has a scope: all terms, its own term, or its own term but for early entries. A reader that passes an early entry which it may not have yet keeps two positions in that term. A cursor of 0c78beb7 has only the first scope.

The mark that a reader needs is in each early entry's own record, so the design's record 0x92 does not exist. An entry cannot then be in hand without its condition, whatever a second loss takes.

### The page's place is a row

It needed no record kind (0x93). A half-open node keeps the reserved rows that it has in hand in a second index, and the page reads its last place there. An older place is true too, so any copy will do.

### Old rows are dormant

| Option | Why not |
|---|---|
| Use the rows in hand | The deletion may be at the dark friend, so a revoked token or a removed person would come back. |
| Show none | The owner could not give a person her own inbox back. Adding her again makes a new one. |
| **List them, and let the owner renew each** | A renewal is a new write, so it is the owner's word, and merges like any other. |

The rule is in `internal/state`, by each row's birth. Absence proves nothing while half open, so a caller that would act on it asks `Whole` first.
For the same reason no acknowledgement frees mail: a dark friend may know of another reader. That lasts [until room is short](half-open-answers.md#freeing-the-inbox).

### `partial` is in each result of a batch

The client of 0c78beb7 cannot take a new field at the top of that answer.

## What the judges demand

The checker and the audit owe a half-open end the same 30 s as any other, on the conditions in [the checker's manual](../internal/lab/check/README.md). They take those from the scenario and from what clients saw, never from a node's word.
They have one new allowance, `passed-while-half-open`, for what the design gives up. An abandoned letter is `unknown`, and may have reached only one of two readers. An outrun one may fail.
They demand nothing new where an end has been on an image, or of mail to oneself.

`search --aim flood` draws friends that never return or return late, second losses, slow readers and second ones, images and couriers.

## Wrong guesses

- **A 202 shows that a node has caught up.** Both judges had relied on that. Now only one without `partial` does.
- **A cursor covers an entry of an earlier boot only if the record of the restart is in hand.** That record is often at the dark friend, so one old restart held up every sender (seed 5100499). It is enough that no fork is known.
- **An old entry's age can come from the log's clock.** A half-open log's clock begins again, so a reader that went on in the old log saw wrong ages (seed 5100045). They now come from dates.
- **Every person is a row.** One who was added under 0c78beb7 stays a note until she changes, so at first she could not be renewed.
- **An abandoned entry stays closed.** Not if a second loss and a give-up take the record that closed it (seed 5300432). Nothing then says which entries were passed. So a reader that has had something of a half-open term which the log lacks gets older mail marked `recovered`.
