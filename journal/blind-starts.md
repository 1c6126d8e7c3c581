# Mail for a node that starts without its keepers

## The problem

A letter leaves for a node that has just died. The node comes back with most of its friends still away, and cannot tell its disk from
an old one. So it cannot rule out having shown the letter, which waits, is passed by later mail, or ends as `unknown`.

We had taken this for rare, since the reference hurricane never met it: its dark district restarts within 2 s. **That was wrong.** Power
comes back street by street. We took a calm coast of 2,000 nodes (seed 813, 300 s), killed nodes 200 to 599 between 30 and 32 s, and started each
at a random time from 90 to 270 s. No disk was lost. Of 45,206 accepted letters, 104 broke the 30 seconds and 17 ended as `unknown`.

## Options

All figures are single runs in the simulator. The storms last 120 s, with seeds 811 and 812.

| Design | The slow return | Storm of 2,000: p50, p99 ms | Storm of 10,000 |
|---|---|---|---|
| As it was (31aa2f7) | 121 violations | 168, 476 | 194, 569 |
| A round trip before a letter first leaves (7783662, removed in af6a6c5) | none | 250, 708 | 295, 856 |
| **Cursors vouch for the disk** (c6c6050) | none | sends nothing more | sends nothing more |

**The round trip** makes sure that no letter is sent to a boot that is already over. It costs half as much again in p99, and 20% more overhead. Sending the
body first and only its release later would hide the two waits for keepers, but still takes three crossings, and one alone has a p99 of 240 ms at
40,000 nodes. It also leaves in doubt the letters that were truly on their way, and those whose sender restarts.

**Cursors** use what the old argument had left out. Its two worlds look the same to the node, its friends and the sender, but not to the
client: in one of them it has read the letter. That also covers letters that were on their way.

These were ruled out on paper:

| Idea | Why not |
|---|---|
| Relays report a copy that died on the way | A relay that misses an acknowledgement sends a second copy another way, so one report proves nothing. Copies that were sent to a relay that had just died are not reported at all. |
| A token that follows the body hop by hop | It would work with no delay, but doubles the packets, and makes exactly-once depend on honest relays. |
| One friend testifies to when the node died | The node would have to change its era whenever any link went down. After a 10% cut, most pairs would pay a round trip. |
| A file's inode or birth time | A disk image keeps both. |
| Trust any disk that no friend contradicts | A rollback then gives a single client a double. |

## What it costs

There is a new way to a wrong answer. It needs a rollback, a blind start, a lost receipt and two readers, of which the one that read the letter
stays away or has no cursor. docs/promises.md lists it. With one reader there is none, unless its own cursor was put back too. A blind start answers senders 2 s later.

## What went wrong on the way

- Senders were answered in the moment that the node opened, before a client that waits for that could speak. Hence the 2 s.
- A node that every friend had answered gave up its claims at once, so a second restart within 4 s lost them (search seed 1987).
- A cursor named a change that a full disk never wrote, and so accused an intact disk (3710).
- A reviewer who did not write it found two more, each with one client: an acknowledgement's lagging cursor vouched for an old disk, and an entry from half a
  copy was shown before its record, and then refused.

The search used to excuse any blind start. It now excuses only a destination that has lost a disk, and seeds 1 to 10,000 pass. Of seeds 900,001 to 920,000,
five fail by this rule, each with an intact disk whose client was not reading. The rule stays, since those do break the promises.

## Smaller choices

The options that lost were not built.

| Finding | Chosen | Lost |
|---|---|---|
| A wiped node with no link took a repeat at 23 s, and its keepers were back at 26 s | It waits 28 s, not 20. So does one whose client's cursor is ahead of its disk. | Refusing keyed offers until a friend comes, since a new node looks the same. Holding their outcomes back, which would make those of new letters late. |
| A repeat arrived behind newer mail | It takes over its first try's deadline, or its result, once that is found. | Listing recent keys in cursors, which covers only the last few. |
| Letters kept leaving for a dead node | After two timeouts, only the first and those that have left are sent. | Stopping after one, which would cost a round trip at each loss. |
| A first listing was empty while unread mail waited for a keeper | 503 | Showing it, which could give a double. |

## What this left

A client with no cursor gained nothing. Nor did a node that had really lost what its client read, while its keepers were away or lost too.
[lost-history.md](lost-history.md) takes that up.
