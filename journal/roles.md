# Roles, as built

A clinic's name ended with its box. A role is a name for an ordered list of nodes, and [the manual](../docs/roles.md) says what it does.
[The design](half-open.md#roles) came with rules 12 to 14 of floodmodel, for one letter. [rolemodel](../internal/lab/rolemodel/model.go) adds numbers and order.

## Where the logic lives

| Option | Why, or why not |
|---|---|
| A layer above the outbox, as alerts are, with an ordinary letter for each try | Only reasoned. It needs its own outcomes, cursors, deadlines, cancels and erasure, since clients must see one message. |
| **One letter that gets a new number in another member's queue** | Chosen. Letters for a full person already change their numbers and keep their ids, and a replay already drops the earlier twin. |

Three types do it: `switchboard` is what the outbox calls, a `hunt` finds a role's member, and a `poll` asks all members about one letter.
A member needs nothing new, since a bar, a cancel and a query by tag are all in 0c78beb7. The design had expected two new flags on the wire.

## Failover

Each letter begins at the first member, and nothing is remembered between letters. To remember the last choice would save a second, but mail would go on to the second member after the first is back, or probes would have to run while nothing waits.
Moving rewrites the body, so only a portion of 256 letters or 128 KiB is with a member at a time.

| From the offer to the inbox | Simulated, 5 ms links | Real processes, loopback |
|---|---|---|
| The first member is on | 62 to 82 ms | not timed |
| It was just killed, or is paused | 1.6 to 1.9 s | 1.5 to 1.6 s |
| Later letters | 1.07 s | not timed |
| Its sender has just lost its disk | not timed | 1.9 to 2.0 s |

On simulated links of 700 ms and 20 kbit/s, a letter takes 7.6 s to the first member, and 19 to 22 s to the second. The path's own timeout decides there.
The 1 s of patience keeps one lost packet from sending a letter to the second member.

## After a lost disk

A letter whose later records may be lost could be with any member. To send it again after all have barred it breaks the order, as the model shows: a later letter, of which nothing is left, may have arrived.
It could go if no member has taken anything later. But it would hold up all new mail to the role while one member is off, which is just what a flood brings. So it fails at once, and the poll finds its true outcome.

A first build made every keyed letter of a replaced clinic wait for all members. Keys with the node's stamp ended that.

## The limit: an image of the sender

1. The sender accepts a letter while all members are off, and is switched off. It returns beside friend A and the first member. Friend B and the second member have drowned.
2. The same, but an image was made before it was switched off. It ran on while A was off, sent the letter to the second member with a copy at B, and was put back from the image.

Its disk, A and the first member are the same in both. In the first history the letter must go, as a path is up and each end has a friend. In the second it must not. Keeping more does not help, as only B and the second member saw anything.
To wait for every friend or member after each restart would stop the role's mail in most storms, and an image whose `data/` is emptied is safe. So it goes. `TestLimitAnImageSendsALetterToAnotherMember` plays it. Nobody else has tried to refute this.

## Wrong guesses

- **A bar from every member is enough.** It cannot tell a message that had expired from one that never came, so a sender that had lost the outcome delivered it at another member. floodmodel had that rule, and my first model and judge excused it. Each member now gets a second query.
- **A full member says so when asked.** It did only once a letter was waiting there, which had then left and could not move. Answers now carry `NoSpace`. That was simpler than to call a letter back, and works for a disk that cannot write a refusal. So no letter moves on after an `expired`, though the rules allow it.
- **Records that turn up late put every earlier letter in doubt.** That failed letters early which were accepted after the loss, in 2 of about 1,000 seeds. Only a letter that is itself late is in doubt, or one from before a fork.
- **Letters that fail together disturb no others.** Over 32 of them after a loss pushed an older name out of a cursor, and that letter was listed as unconfirmed twice. Any such burst could do it. A cursor that has seen lost records now keeps its older names.
- **The judge of other mail can ignore the role's.** A role's letter that is under way or unread at a member's loss holds up its sender's other mail there, as any letter does. In 1,500 seeds, 12 floods then had late mail. I traced one of those, and one later seed, to this. The search now drops those for just such pairs.

## The search

`search --aim roles` has programs write to a role beside a scenario's own mail, with a judge of their own in `rolecheck`.
At first it borrowed only the faults of other aims. With the poll of lost keys or of doubted letters taken out, 120 seeds still passed.
A third of the seeds now have the members take turns while the sender loses history with its friends. Of 60 such seeds, 17 catch the first removal, 11 the second, and 11 a letter that moves after it has left.

In 4,800 simulated seeds, half from 30,000 and half from 40,000, 281,533 letters were accepted, and 87,752 arrived at a later member than the first. 12,847 failed early after their sender's lost disk.
That judge found nothing but for the limits, which it met 12 times after an image and 80 times after a loss at each end. It grants those by the faults alone, and does not read the disks.
Seven seeds broke a promise about other mail. Four gave too low an age, of which three repeat with no mail to the role. Two gave a late outcome (40323 and 41620), and in one an alert's cancelled name stayed unconfirmed (30463, on the code of that hour). Those are not traced.

## Dividing the outbox

Roles would have added about 40 methods to `Outbox`, which had 248 even without them. Sixteen types now have the state and the methods of one job each, and 96 are left.
A program that knew the types moved them, so it could be run again on others' changes. The traces of 48 to 200 seeds over eight aims were the same byte for byte, on three bases.
Each type still reaches the others through the outbox, so the jobs are named but not sealed. `queue` still has over 100 methods. A letter's booleans got no named states: `left` does not imply `bound`, so that is no mechanical change.

## A second reading

The image's two histories stand only while the member that has the letter is out of reach. With it in reach, two members got the letter in 3 of 3 seeds, and asking would have told the histories apart. That and the early failure after a lost disk are now known issues.
The search's allowance for rows that a role's letter may hold up no longer covers mail that never arrives. It still covers the pair for the whole run, which is wider than it should be.
