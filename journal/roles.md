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

## Whose a letter is

In 0.7 a letter was always with some member, and [that sent it to dismissed, hung and full ones](bugs/f154-f159-a-roles-letter-and-its-member.md).

| Option | Why, or why not |
|---|---|
| Hold it back in the dismissed member's queue | A study's patch. It stops the wrong peer, but all mail to that member's own name then waits behind it. |
| Every letter begins in the role's own queue | Only reasoned. Each would be written and copied twice, and ask twice, also while the first member is well. |
| Take it back with no record | Only reasoned. After a restart, later mail to that member would have passed its number, and it would be unknown. |
| **It stands in a member's queue only while that is being asked, and is written back to the role's if it cannot leave** | Chosen. That is at once for a member that is dismissed or lacks room, and after the patience for a silent one. A store of 0.7 needs no step of its own. |

A member that is short of room now says how much it has, since one bit would keep a short or urgent letter from a member that could store it.
A member on 0.7 says nothing of a disk that hangs, so one that owes a verdict for 1 s and two timeouts takes no more.

A failed letter in the role's own queue needed every member's refusal, which would now have been the usual case. One that has never left needs only one, as it did with its member.

## After a lost disk

A letter whose later records may be lost could be with any member, so all are asked. It goes on under a new number, and that could put it behind a later letter.

| Option | Result |
|---|---|
| Fail it at once | The first build. One friend's restart around the loss was enough, and 1,702 of 35,968 letters failed early in 600 simulated seeds. |
| Keep its number, and let the member's own rule keep the order | Only reasoned. A letter that waited behind others has a lower number than earlier ones that moved, so that rule would put it first. |
| Hold new mail until all members have answered | Only reasoned. It stops the role while one member is off, which is just what a flood brings. |
| **It goes on if nothing later can have reached a member, and new mail waits 5 s for that** | Chosen. In the same seeds 1 failed early, 438 were passed, and 520 more arrived. |

My first rules were that no member's last may be above the letter's number, and no later letter be with a member. The model broke them twice, each time with a later letter that was still on its way:
one that was in doubt too, so all those are asked about before any goes; and one whose member then lost its history, so such a member gets none.
A passed letter [goes to a member that has nothing later](bugs/ks2-a-passed-letter-to-a-role.md), if there is one.

A first build made every keyed letter of a replaced clinic wait for all members. Keys with the node's stamp ended that.

## An image of the sender

Any start may be one from an image, and the friends that would show it may be off. With the member that had the letter in reach, two members got it in 3 of 3 seeds.
So a roll call comes before a letter of an earlier run moves or leaves. It also comes before the first letter with a key.

The call needs no new question. A member's last is in every answer. If the log lacks it, the node knows that it is on an image. If it is the letter's own number, the letter stays.

| Option | Result |
|---|---|
| Wait for every member, or else every friend | No double at all. But after a power cut that one friend and one member do not outlast, waiting mail never goes, against the promise of 30 s. |
| Ask about each letter by its tag | Only reasoned. It is a poll for each letter, and is no surer. |
| Put the boot into the key's stamp, so that the page's keys need no call | Not built. The stamp would change at each restart, and the page makes an alert's second key from it. |
| **One call for all letters, which ends 2 to 10 s after the first answer** | Chosen. The question to a silent member stays open, so there is one call in a run. With the first member off, the first letter with a key takes 3.6 to 3.9 s in the simulator, and later ones 1.07 s. |

A fixed 2 s was a wrong guess: the queue of a replayed letter waits up to 10 s for a friend to time it, and so the member that had the letter was not even asked. A member now gets up to 10 s more, until 2 s after it has missed an answer.

**The limit** has two histories.

1. The sender accepts a letter while all members are off, and is switched off. It returns beside friend A and the first member. Friend B and the second member have drowned.
2. The same, but an image was made before it was switched off. It ran on while A was off, sent the letter to the second member with a copy at B, and was put back from the image.

Its disk, A and the first member are the same in both, and nobody else answers. In the first history the letter must go within 30 s, as a path is up and each end has a friend. So a wait is wrong there, and so is a failure.
In the second it must not go. Keeping more does not help, as only B and the second member saw anything. A member that answers only after the call is silent for that purpose, and a longer call would only move that edge.
So it goes, and an image whose `data/` is emptied is safe. `TestLimitAnImageSendsALetterToAnotherMember` plays it. A second reader (a model) refuted the earlier form, which had the second member in reach, and failed to refute this one.

My first build called the roll for each letter with a key, but only until all friends had answered. A second reader (a model) broke both halves. A stream of keys kept a call going, so no letter ever moved past a member that was off.
And a friend that is newer than the image can be the only one that knows, which gave a double with the member in reach.

## Wrong guesses

- **A bar from every member is enough.** It cannot tell a message that had expired from one that never came, so a sender that had lost the outcome delivered it at another member. floodmodel had that rule, and my first model and judge excused it. Each member now gets a second query.
- **A full member says so when asked.** It did only once a letter was waiting there, which had then left and could not move. Answers now carry `NoSpace`. That was simpler than to call a letter back, and works for a disk that cannot write a refusal. So no letter moves on after an `expired`, though the rules allow it.
- **Records that turn up late put every earlier letter in doubt.** That failed letters early which were accepted after the loss, in 2 of about 1,000 seeds. Only a letter that is itself late is in doubt, or one from before a fork.
- **Letters that fail together disturb no others.** Over 32 of them after a loss pushed an older name out of a cursor, and that letter was listed as unconfirmed twice. Any such burst could do it. A cursor that has seen lost records now keeps its older names.
- **The judge of other mail can ignore the role's.** A role's letter that is under way or unread at a member's loss holds up its sender's other mail there, as any letter does. In 1,500 seeds, 12 floods then had late mail. I traced one of those, and one later seed, to this. The search dropped lateness for such a pair for the whole run, which was too wide. The checker is now given those letters, and owes a half-open member's mail from when each is settled and read.

## The search

`search --aim roles` has programs write to a role beside a scenario's own mail, with a judge of their own in `rolecheck`.
At first it borrowed only the faults of other aims. With the poll of lost keys or of doubted letters taken out, 120 seeds still passed.
A third of the seeds now have the members take turns while the sender loses history with its friends. Of 60 such seeds, 17 catch the first removal, 11 the second, and 11 a letter that moves after it has left.

In 4,800 simulated seeds, half from 30,000 and half from 40,000, 281,533 letters were accepted, and 87,752 arrived at a later member than the first. 12,847 failed early after their sender's lost disk.
That judge found nothing but for the limits, which it met 12 times after an image and 80 times after a loss at each end. It grants those by the faults alone, and does not read the disks.
Seven seeds broke a promise about other mail. Four gave too low an age, of which three repeat with no mail to the role. In one an alert's cancelled name stayed unconfirmed (30463, on the code of that hour), which is not traced.
Two gave a late outcome, and neither needs a role. In 41620 the sender crashed just as it wrote the outcome, with its only friend off, which is a known issue. In 40323 it lost its disk again while half open, and 28 s of a letter's age with it.

With the roll call and the narrower judge, 3,000 new seeds from 520,000 and 530,000 accepted 174,911 letters to a role. 2 failed early, and 1,938 were passed. Three seeds broke a promise about other mail, as they did before the change (521085, 530356 and 531164).

Those seeds could not show a missing roll call: a client's cursor or the first member gave the image away. One seed in twelve now hides it from all but a later member, and the judge allows no double if both members were in reach.
Without the call, 14 of 120 such seeds had a double. They also showed that a letter which was accepted on an image was passed for no good reason, as two branches' numbers have no order. Such a letter fails at once, as before.

A quarter of the seeds now change or end the role up to eight times, while its members are off, full or hung in turns. Each program looks at its outbox and its node's role every second, which bounds when a letter left and by which notice.
On bf5794b4, 150 seeds from 8,200,000 had 17 with a letter at a dismissed member, 3 with letters swallowed by a spoilt disk, and 10 with a passed letter that had a clear member.
The narrower judge then found three faults in my own rule. A later letter ruled a member out as it was handed, though it was taken back and never left (seed 8300219). A letter that had no clear member was given up, though the role got one later (8304614). And a repeat of an old key ruled out the member that had its first try (8307072).

7,000 new seeds from 8,300,000, on two builds, had no loss, double, wrong order or wrong member among 600,000 letters to a role. Ten broke a promise about other mail, of which seven do so on bf5794b4 too (8305602 with mail that stops after an image, 8306951 with a needless `unknown`), and one is an outcome 0.4 s late.
In 8304906, and it seems in 8305566 and 8308062, a letter from before an image went to a member while its sender was on that image. Mail to that member's own name in the lost branch then failed early. That is the limit of an old image, but the checker knows only when a role's letter was offered. It is also a cost of taking letters back: in 0.7 one that waited for the first member kept its number, and passed nothing.

## Dividing the outbox

Roles would have added about 40 methods to `Outbox`, which had 248 even without them. Sixteen types now have the state and the methods of one job each, and 96 are left.
A program that knew the types moved them, so it could be run again on others' changes. The traces of 48 to 200 seeds over eight aims were the same byte for byte, on three bases.
Each type still reaches the others through the outbox, so the jobs are named but not sealed. `queue` still has over 100 methods. A letter's booleans got no named states: `left` does not imply `bound`, so that is no mechanical change.
