# Proving that a letter left after a loss

## The problem

A destination that has lost history starts a new era. A letter that names the old one may have been taken in the part that is gone, so it must not be
taken again. But most such letters were only addressed from a stale record, long after the loss. At 245135b both ends compared monotonic clocks to tell the
two apart, and that proof died with either end's restart. Five letters with three copies each ended as `unknown` after one restart of their sender
(real processes). So did a letter of audit seed 36541, whose destination had been off for 19 s.

No protocol can always tell. Once one copy has left unanswered, "taken, and then lost" and "lost, and then sent" differ only in the order of two events at two
nodes that never spoke. Something else must have seen that order: a round trip before the letter leaves, a third node, or a clock that runs through the restarts.

## Options

| Design | Verdict |
|---|---|
| Always ask first | Right in every case. A storm's p99 went from 287 to 519 ms in the study (simulator). |
| Ask again if the record is over 30 s old | 365 ms in the same study. |
| Compare times of day, as in Liskov's synchronized-clock messages | Not built. A router that boots with its last saved time, or with its firmware's date, would take a letter twice. That is a new assumption. |
| A lease on time stamps, stored at every friend | Not built. It needs a sync at each friend every few seconds for ever, and stops with one friend dark. |
| The machine's own boot clock | Not built. It covers a crash of the process, and no power cut. |
| **A record says how old its era is** | Chosen. A sender with no answer looks the record up anyway, and stores the move. It covers a loss of days ago, even if both towns then go dark. The age is two bits of the era's number, so the directory only had to keep absent nodes' records. |
| **Friends time a restart** | Chosen. A keeper's answer has its monotonic clock, and the node notes those with its first letter of a boot. It covers a sender that is cut off from all who know of the loss, which is 36541. |

Each of the two chosen has a test of whole nodes that fails with only the other. The note is about 12 bytes for each friend, once a boot, and no packet is added.

| Storm of 2,000 nodes for 120 s, simulator, at b0b0e9f | Seed 811 | 812 | 813 |
|---|---|---|---|
| p99 in ms without the notes | 340 | 307 | 329 |
| With them | 341 | 301 | 333 |

That is within the noise. The notes add 14 to 25 bytes to the 7,300 of a message. The record costs nothing until a node loses history.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| The latest note of each boot is enough. | A reviewer restarted the friends one at a time. Each restart replaced the note, and the readings that linked it to the boot before were gone. My test missed it, as the record had already proved its letter. | A note hands on the age of each earlier boot that has letters. |
| The note may have a batch of its own. | Behind a large letter it did. The letter could then be accepted without it. | It joins the letter's batch. |
| Every sender can see the record. | Of the `undated` seeds that I traced, all three were letters to a friend, whose record is never looked up. | A keeper stores the era with the term, so a friend names the right one from the start. |
| A letter of format 1 has an age. | By reading: that age comes from the time of day. | It has no proof. |

## What is left

A letter that lost nothing is still `unknown` if its sender saw no newer record, and one end restarted with no friend that stayed up and answered it on both sides of the gap.
The judges count that apart, as `undated`. The clocks' error is 2% of each stretch that they time. That includes the time since the friend last answered a boot's question,
so the friends' proof is weak for a node that has been up for weeks. The record covers that case, unless the sender is cut off from every book that has it.

A second look found no cure within 3%. These were only reasoned.

| Idea | Why not |
|---|---|
| The body leaves at once, and the destination asks back before it takes it. | It is the round trip of asking first, from the other end. |
| A first letter can be taken only while the record that it names is the latest, and the log shows when that was replaced. | The sender usually has the last record before the loss, so the lost part lies within its life. |
| The destination tells its friends who has written, apart from the log. | A doubt means that a friend's disk is gone too, and that friend may be the one that was told. To tell all of them first stops mail while one is away. |
| The letter is sent again with a flag that it may be a repeat. | It arrives, but promise 2 is then the reader's job. |

## The upgrade

The first version marked its store as in doubt after any start with most friends away. A node that restarted after its friends were upgraded therefore began a new
era, and letters in flight to it became `unknown`. Such a store is now trusted, like any disk that nothing contradicts. A wiped disk that was started alone has
the same mark, and even claims all history. The two differ only in the roster's version, which leaps when a node opens knowing that it is behind. The fixture has a real store of each kind.
A node that had lost history under format 1 still starts a new era.

Converting 96,000 short messages took 89 MiB at their destination and 92 at their sender. It now takes 41 and 49 (real processes, peak anonymous memory, one run each).
A body had been two closures and a key, entries and events were maps, and each step of the plan was a closure. A list that grew by appending once took 73 MiB, so it is counted first.

## One sync for a first letter

Not built. A letter that may leave before its era is written must count, after a restart, as having left in the first era, even if its name was never found.
That widens `unknown`, for 4 ms of the median in the study.
