# Mail for a node that has lost its history

## The problem

The audit found 18 letters that never arrived, or ended as `unknown`, at nodes that had lost a disk and could not get its history back in time.
Each was first sent while the node was off or cut off. Nothing showed the new boot that the old one had not taken it.
And a sender that had lost its disk called a letter `unconfirmed` that it had already reported as settled.

## Options

| Design | Verdict |
|---|---|
| A round trip before a letter first leaves (7783662, removed in af6a6c5) | It cures the letters, and [costs half as much again in p99](blind-starts.md#options). We had thought it the only cure. |
| Compare the time of the last read with the letter's age | Not built. It needs a clock that is trusted across boots. |
| Cursors hold a Bloom filter of what was read | Not built. It fills up for good at a node that lives for years. |
| Use the cursors' word only when the history is lost for good | Not built. Nothing can come back then, so it needs no overruling. But a keeper that has died never lets a node know that. |
| **Cursors list the last 64 streams, and say how far back that reaches** (6804b63) | Chosen. It adds no packet, and no byte to an ordinary one. |

The node need not know what it *took*, only what a client has *read*, and the client's cursor is the one record that the flood did not reach.
The first design had used one bit of it: whether the disk was as far on as the client. A list that overflows stays useful, because it can say
in the node's own uptime how far back it is complete. The sender knows how long ago a letter first left, and compares the two.

Outcomes work the same way. We had rejected listing recent keys in cursors as covering too few. But the results that a blind node can
get wrong are those of the last minute or so, and 128 cover that at a home. At a node that sends hundreds a second they do not.

## Results

| | Before (765b85d) | After (0aa2998) |
|---|---|---|
| Fault search, seeds 1 to 10,000, simulator: messages that end as `unknown` | 1,143 | 49 |
| Its `dilemma_unknown`; `dilemma_outcome` | 601; 28 | 103; 0 |
| The audit's `ring`, `grid` and `hubs`, seeds 11, 4127 and 90533, real processes: findings at a lost disk | 21 | 0 |

Six new seeds of the audit then found one more case, in 201. A wiped sender opened once most friends had answered. Its new mail left 0.4 s before the
last friend, who alone had kept six earlier letters, brought those back, and so voided them. Mail now waits up to 8 s for the last friends after a lost disk.
Keeping the node closed for that long was not built, since it would also hold up reads and offers.

The cost is in the cursors, which by calculation can grow to about 1,300 characters. That size and its cost in the API were not measured.

## What went wrong

The first version passed the lab's 10,000 search seeds and five of six new audit seeds. Mail's own search failed 6 of 15,000 new seeds, against 2 before. A reviewer who did not write it then found nine ways to a wrong answer
or a stuck stream, each with one client and one lost disk. All came from the keepers' *return* with an entry that nobody had read.

| Finding | Fix |
|---|---|
| The lost boot's receipt came just after the rename. The letter was called `delivered`, and its entry overruled. | "Taken" counts only under the new name. |
| Half a copy showed an entry without its record: a double, or a stream that stuck. | Such an entry is always withheld. |
| The mark covered the rest of the stream, and outlived its letters. | It covers a row of marked letters, which the receipt echoes. |
| A second word could not overrule the first. | It is not taken while anything can come back. |
| A letter that had been passed was renamed after its sender restarted. | The passing is written down. |
| A refusal was forgotten before the keepers returned. | More are kept until every friend has answered. This only moves the limit. |
| A result from a cursor settled a repeat that had left. | Failures settle only letters that cannot be such a repeat. |
| One of two unread letters is taken again, and the other comes back. They can be read out of order. | **Not fixed.** docs/promises.md states it. |

It also showed that the older rule, by which a cursor vouches for a disk, hid delivered mail after one replayed piece. The reviewer's search aims at all this:
one lost disk, the keepers away, the client not reading, and datagrams replayed up to minutes late. It is not in the repository. Its cases are in `word_test.go`.

| Of its 20,000 seeds | Failed |
|---|---|
| Before the accounts | 61 |
| The first version | 70 |
| With the reviewer's fixes | 44 |
| No promise is made of what the sender has settled | 25 |
| Old receipts need a new round trip, and more refusals are kept | 10 |
| Nothing is settled from behind a receipt in doubt | 3 or 4, and 5 of 20,000 new ones |

My wrong guesses:

- I first let a cursor that began on a new-looking node speak for all time. A node that is wiped with its keeper looks new, and a test gave a double. Accounts now name eras.
- Stream keys were first bits of the boot id, which another sender can copy. They are a keyed hash.
- Judging an old receipt against the round trip failed, because replayed receipts are what the round trip is measured from.
- Giving up every letter that had been set aside took mail's own search from 7 failures in 30,000 seeds to 22. Most had been passed by nothing.
  Undoing that left 16. Ten of those still failed once letters waited for a late client, and the whole range was not run again.

## Testimony becomes a word

Until then a cursor had two ways to speak. Its *testimony* vouched for the whole disk, and the boot then owned the old eras. Its *word* covered letter by letter,
and the sender had to rename each. The remaining wrong answers with one lost disk all took the first way. The blind boot refused a letter on a request that had waited
since before it opened, while the lost boot's "taken" reached the sender. The sender said `delivered`, and the entry was hidden when the keepers brought it back.

| Option | Verdict |
|---|---|
| Doubt a receipt that is over 10 s old (what we had) | The refusal can come *after* the receipt, so no age is safe. A receipt 8 s late showed it. |
| Drop the requests that waited for the boot | Not built. A paused relay releases them just as late. |
| Ask the sender when an entry and a refusal meet | Not built. It is a new exchange, and the entry would come out of order. |
| **Testimony is a word on all eras** (2483232) | Chosen. Nothing is refused until the sender has renamed the letter on its disk, and so doubts every older receipt. The rule on age goes. |

It costs one more round trip for a letter that expires at a blind boot. Mail that is still pursued was renamed before too.

The reviewer's search is now `TestLostDiskSearch`, and also runs with the sender's disk lost. That, the lab's search and a second review gave these:

| Finding | Fix |
|---|---|
| A refused entry came back, and was only hidden. It was read once its refusal had been forgotten. | It is freed. My first version freed it before the record that undid the refusal had come, and the search caught that. |
| A node that was wiped with its keeper looked new, and called mail `expired` that had been read. | A cursor of an earlier boot makes it give up era 1. My first fix left the claim to it, which a restart made good. |
| A damaged disk sent a letter that no keeper had. After a second damage its repeat expired (lab seed 2024337). | Such letters go to the keepers first. |
| A repeat arrived although the cursor said that its first try had expired. | It is not taken at once, and is sent no more. |
| 64 keyed letters to oneself pushed every sender out of a cursor's account. | They have a list of their own. |
| The audit, starved: a receipt that waited for the boot settled a letter before its deadline was handled, so it showed as `pending` after `unconfirmed`. | Deadlines come first. |
| The audit, starved: a repeat to oneself was listed although its first try had been acknowledged. | The last acknowledgement's account hides it. |
| A sender that was rolled back, and whose keeper was wiped, expired a repeat whose first try had arrived. | The lineage remembers that history was lost, and keyed letters then need a check. My first version missed a rollback of both, and a cursor that came after the repeat. |
| After a rollback, a majority lacked a first try that had arrived, and its repeat expired. | A keyed letter needs a check unless every friend had answered before its offer. My first fix asked only whether they had by its expiry. |
| The same for a letter to oneself, with no cursor. | The node answers its own check only once every friend has. On a good disk that can leave such a letter `unconfirmed` for long, which we prefer to a wrong answer. |
| A majority lacked a letter to oneself that a client had read, and the node refused it. | A cursor that is ahead keeps the node from vouching for its own letters. |
| After a step of the clock, a keeper's record made a sender's earlier stream current again. | The provably later stream wins the merge. |
| A repeat's 202 counted a keeper that did not have the letter yet. | It waits for that keeper. My first fix answered 507 on a full disk, which a review caught. |
| A friend could send one record without end, and the node kept each. | One is kept for each friend and sender. |

| Failed seeds | Before (7b95dc7) | After |
|---|---|---|
| The destination loses its disk | 6 of 20,000 | 1 of 40,000 |
| The sender does | 8 of 3,000 | 3 of 40,000 |

In all four, the node's only friend lost its disk too, so no copy of the truth was left. That count is of 2a15035. Reviewers then found most of the table's later rows, each by
aiming at the last fix. At b615878, seeds 700,000 to 714,999 passed at both ends.

## Not solved

A client with no cursor, or one that is not running, still gains nothing. Its mail waits for the friends, and may end as `unknown`, as section 9 of the design says.

Mail's own search failed 10 of seeds 3,000,000 to 3,029,999 at 2483232. In eight, a letter was given up and truthfully expired. In most of those a recovered stream could not prove that the
destination's current stream came before it. Letting an equal generation count as proof would cure some, but a rollback gives later boots that generation too, and mail would pass other mail.
In one, the feed lacked a last word after three lost disks. In one, an entry that was held at a blind destination was passed by the later mail of a sender that had been rolled back.
The destination cannot tell that from its own disk being old, when showing the entry would be a double.

The last two fixes for repeats (7a8bc7d, d84bfe6) each broke a seed that had once failed. A check for every recovered letter cost a long ring its 30 seconds, and a node with a good disk left its own letter
`unconfirmed` for good. Both doubts are now stored with the letter, so that only the letters that need them pay.
