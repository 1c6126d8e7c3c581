# The half-open node, and roles

[The model](../internal/lab/floodmodel/README.md) has the 14 rules, which are cited here by number. The half-open node is built, and so are [roles](roles.md).
Figures are from the simulator, unless they name real processes.

## The problem

A flood takes a clinic's node and a few of its friends. The replacement waited for every friend, so it sent and received nothing until its owner gave the dead ones up.
In a simulated flood of 1,000 nodes, 56 of 71 replacements had such a **dark** friend, with 3.3 of ten on average, and p99 was "never". One friend that was only cut off held up a hurricane's resume for 57 s.

The wait has a reason. An old entry may be unread, or its acknowledgement may be at the dark friend. Showing it risks a double, and showing later mail first risks the order.
But that is a reason to hold up only the senders that it concerns.

## What the study found

A first study wrote seven rules and a model of its own, with one sender. It held in 13 systems of up to 21 million states. It had no time, trims, give-ups, wiped friends, images, couriers or people, and its terms always rose.

| Option | Numbers | Verdict |
|---|---|---|
| Give dark friends up after 10 s | Within 2 s: 95.5, 94.4 and 95.8% become 99.6, 99.6 and 99.7% | No. Acknowledged mail comes back, and so does what was revoked. |
| One more copy, at the farthest friend | Unread entries in hand: 98.9% becomes 99.2% | No. A copy cannot show that nothing later happened. |
| Take a letter if its predecessor is in hand | | No. That one may be unread. |
| Receipts give a position, senders claim it, and every friend gets a read mark | See below. 94% of outgoing letters flow. | The basis of this design |
| List old entries early if they are claimed, and in hand back to a read mark | Possible for 98.6% of senders after two unread minutes | Right only for a reader with a cursor |
| The same for unclaimed entries | | A second loss broke the order. Rule 8 mends that. |

It estimated the share of incoming letters that flow, after an hour of earlier mail. After only 45 s of mail, 73% need no mark at all, so short scenarios flatter any design.

| Mail is read after | Marks every 5 s | Every 60 s |
|---|---|---|
| 1 s | 95% | 70% |
| 1 minute | 69% | 56% |
| 10 minutes | 23% | 21% |
| Never | 4% | 4% |

## Why a model of its own

`mailmodel` has single batches, tokens and the stages of a catch-up at both ends. With one sender it already reaches 106 million states.
These rules need two senders, two readers, two losses and three or four letters. Its terms are also totally ordered, in `number`, `place` and each catch-up.
So `floodmodel` takes as given what that model shows: a record counts once a friend has it, and a catch-up with every friend is right. The two share one explorer with the couriers' model.
The price is that these rules have not met full friends, blank receipts and forks in one state. The search must do that.

## Choices

### An acknowledgement is the read mark

A mark for every friend every 5 s is eight more exchanges for each text that a home with eight friends reads. At about 150 bytes each, that is three times what a radio may spend on the text.
But the log's acknowledgement is already a position, it already has two copies, and it has no lag.

A temporary probe listed who held each record as a node was wiped (`flood`, 1,000 nodes, 120 s of earlier mail, seeds 1 to 6, readers with cursors). Of 33 replacements with a dead friend, 32 had their last acknowledgement at a survivor. The other's was 1.9 s older.
It was later than the last entry of 2,259 of 2,260 senders. That is kind, since friends drown seconds apart there, and a node moves its copies meanwhile. By link delays alone, the study found 3 of 56 that lose both keepers.
A surviving cursor covers those too (rule 7). So marks at every friend are the last step of the plan, ride on a message that goes anyway, and should be built only if a measure asks for them.

### The half-open era is private, and ends

The study opened in a new era for good. One lost disk and one slow friend then make `unknown` of every letter under way, and of all that couriers carry, where today they arrive.
Here only a sender with a good claim hears of the half-open era. The catch-up goes on and decides as it does today, so with no doubt the old era goes on. To a sender on 0c78beb7 the node is simply closed.
The claim goes with the question, so a letter that must wait never leaves.

Keeping the old era while half open failed: after a second loss, the same letter and claim are taken again (`new-era`). So did telling everybody the era: an old sender's letter leaves, and ends `unknown` (`silent-to-others`).

### A letter that was under way at the loss

| Option | Cost |
|---|---|
| Its sender waits until the node is whole | The fewest rules. But each busy sender has such a letter, and a failed letter would block all others for good. |
| Pass it, and show it late as `recovered` | A wrong order after one lost disk |
| The study's: it is `unknown` at once, and the sender's first new entry closes all its older ones | Needless failures. And a sender on an image claims too little, so delivered mail is dropped. |
| **The sender may abandon it, and names it** | Rule 6. Only a named letter of the present boot is ever dropped. |

The model lets a sender abandon at any time. The node does so only if the destination has said that the claim is otherwise good, the letter has failed, and a later one waits ([why](claims.md#when-to-abandon)). Any other waits, and arrives once the node is whole.
A sender that has restarted since the letter left must wait: on an image it could abandon what it had called `delivered` (`abandon-own-boot`).

### A sender's old letters that are in hand

At first a half-open outbox ignored all old records. On real processes, one lost disk and one friend that was off for 20 s then gave four wrong answers, though the other friend had brought the records.
A cancelled letter or alert arrived once its key was repeated. `delivered` went back to `pending` and `unconfirmed`. A key was accepted with a second body, and the first message then became `unknown`. And a newer letter passed one that had never left, which so never arrived.
The judges had excused the second and the last as the price of working half open. But a refusal or a wait is right whatever the dark friend holds.

| Option | Cost |
|---|---|
| Refuse every key, and hold all new mail | Always right, but the node then sends nothing. |
| Send the old letters that are in hand first | Their cancel may be dark. |
| Refuse a key whose end is in hand, and hold mail behind a pending letter that is | Mail to that name waits until the node is whole or the old deadline passes. What is only at dark friends is still not seen. |

The last was built first. The hold stays, and [the next entry](half-open-answers.md) has what replaced the rule for keys.

### Slow readers

| Option | Senders that flow after 120 s unread | Cost |
|---|---|---|
| Wait for a read mark | Only those with no earlier mail | |
| The study's: each sender's chain of entries, if it is in hand | 96.9% | Each entry names its predecessor. With two senders a cursor needs holes, which one sender hid. |
| Write those entries again in the new term, under an alias | The same | Only reasoned: after a second loss they are written a third time, and the cursor has passed neither key. |
| **The reader goes on in the old log, up to its first hole** | 82.5% | No new record, and an ordinary position |

Those are of the same 2,260 senders. Seven of the 33 logs had a hole. Chains would gain 14 points, and can be added for the page, which needs no positions. Fewer holes would be simpler: keep one keeper for as long as it answers.

A node cannot know all its readers, so "covered" is decided for each. If only a cursor covers a claim, that sender's entries go in a second series, which other readers cannot read yet.
With one series, a reader either stalls for every sender or skips an entry for good (`early-series`).

The page counts as a reader whose place is in the log: the position up to which all has been opened. It may go back, since the page shows each id once.
An erasure may be dark, though. So the page can show an erased message again until that friend answers, if the message is after the last place in hand. That is reasoned, and the model has no erasures. Write the page's place with each erasure, and give such a row the birth of its entry.

### Two half-open nodes

No rules can let them write to each other. In one history, S wrote to D just before the flood, and was told `delivered`. Nobody read it. Each end had one friend in reach, as promise 6 allows, and those two drowned as well. In the other history S wrote nothing.
Every disk in reach is the same in both, and so is every cursor. If S's next letter is shown, then in the first history the earlier one later comes out of order, or is dropped. `TestLimitTwoHalfOpenNodes` plays that.

Keeping more does not help. A note at every friend before each first letter would stop mail whenever one friend is off. A lease fails, as a friend cannot tell a drowned node from a cut link.
A wait is right in both histories, so the mail waits. It was 0.5% of a replacement's incoming letters. The status must say that the **destination's** give-up ends this wait. The sender's does not.

The study let a sender with a gap claim again after its next receipt. That restores the order, but a keyed letter may still repeat a try that is dark at both ends. Nearly all mail has keys, so rule 5 drops that case.
The cost is real: a node that was ever restored from a backup waits at every half-open node.

### Terms with no order

After a second loss the friends in reach may not know the last term, and after a blackout every clock may be wrong. So each term lists those that it knew of, and nothing may compare two half-open terms by number.
A node that hears of an unknown term, from a friend, a cursor or a destination's last, begins a further one above it. It stays open and keeps its era.
Where no order is known, an unsent letter is outrun, and a revocation wins. `internal/state` has the same rule for deletions.

### Roles

One rule gives the rest: a letter leaves for a member only while no other may have it. The model added two things to the study's sketch.
Former members count, so a role's notice must list them. And a refusal that only moves a letter on must differ from one that ends the message, or a sender that has lost its log delivers what it had called `expired`.
Asking every member for that would make `expired` wait for a dead one. One member's note is enough.

A sender that has ever lost history needs all other members for each keyed letter, so for it a role has no failover. Rule 9 has a like cost.
Both end for a key that is provably new. The page and the command make their own keys, so let those name the node's term, and treat such a letter as one with no key. That is not modelled.

## What the model caught, and wrong guesses

Each point begins with the belief that proved wrong.

- **A sender that is whole again knows its latest receipt.** Not if two of its terms have no order. Random runs found mail stuck, and the search then found a wrong order (`unordered-is-gap`).
- **A cursor that has not moved since a whole term can always go on in it.** Not after a second loss. Another reader's acknowledgement can admit a new letter, while the record that closed an older one is dark. Random runs with two readers and four letters showed the like, and also a skipped entry. My first mend missed a term that only an acknowledgement names (`resume-in-last-term`). Rule 8 is the least sure, as its faults lay deepest. Build it last, and have the search draw two readers.
- **A role's letter that never left can expire with no member's word.** See above.
- **A named letter of the present boot can always be dropped.** A sender that goes back to an image can send it again before the claim arrives, and is told `delivered` (`close-only-old`). The code's check of the previous letter would stop the shortest trace, but not one with three letters.
- **Twins need only the earlier letter.** The later one's cancel must stay too.
- **The study's half-open sender was safe.** It had no `Oldest`, which would have the destination forget the verdicts on all its hidden letters (`hold-oldest`). Nor did its destination ever give a friend up, after which a repeated key is taken again (`key-needs-first-era`).
- **The dark friends caused the control traffic.** See the last section.

Rules that were left out since no run needs them: a mark of twins that bars a claim, a separate rule for refusals while half open, and a closing record for every sender.

## The log

### A half-open era is a log of its own

The plan gave the copier and the catch-up one log, whose old batches no user would get. It proved simpler to keep two.
A half-open term is an ordinary term whose log has only the batches since the loss. So the copier, the levels and every user work as before, and the catch-up stays in its first stage beside them.
At the end, `Choose` runs once for the whole terms and once for each half-open era, and joins the results. Holes, forks and images within a half-open era thus needed no new rule. An era with a lower number than the last whole term is a late tail, as any other.

A keeper holds one term and one `Safe` mark, and a half-open term replaces both. So it carries all that the friends in reach had said. A friend that answers later with anything else is **barred** from copies.
The first idea was to begin a further term for each such friend. But each term costs a pause, and a place in every cursor. Now that happens only if fewer than two others take copies.

Terms with no order always begin a new era once the node is whole. That makes `unordered-is-gap` part of "has lost history". Friends now tell every catch-up their time of day, so that a wrong clock seldom causes it.

### Becoming whole

| Option | Verdict |
|---|---|
| The plan: propose a term that keeps the half-open ones "whole", and let new users take over beside the old | Not built. Such a term cannot say where those end, so a later loss of their tail would not show. |
| Pause, ask all friends again, and end as any catch-up does | Built first. It failed with friends that are on only in turn, and took a round trip more. |
| The same, but only friends in reach store the new term | No. `without/term-at-every-friend` in the model of mail shows a void entry coming back. |
| **Pause, keep the answers, and rule once. If a friend is off, open half again in a term that carries the ruling to it.** | Every friend stores the ruling, as the model demands. The last term adds only batches that the node's own disk has all of. No model has that last step. |

Before a pause the log drains for up to 2.5 s, so that no call is left in doubt. Offers wait meanwhile. Alerts get 503, since one passed such an offer. With links of a few milliseconds the pause took 20 to 140 ms.

### Mail first

A catch-up that is only slow opens half too. It first fetches the last 32 KiB or so at each friend, which have the acknowledgement, and the rest in the log's order, since a disk can drop only its front.
Opening half first began every session anew. On a link of 64 kbit/s, up to 128 KiB then crossed twice, ahead of the new mail. Now the sessions go on.

### What is not built

- **Deleting the reprieves.** The plan took them for needless, as a catch-up no longer stops new mail. But it still hides the past. Without the respite, giving up a slow friend would have no effect. Without `putsOff`, one given-up friend's return would hide the past until all others were back. `unparted` still spares a wait for a card that was removed during the catch-up.
- **Read marks at every friend.**
- **Roles.** They need a notice with the members and former members, three kinds of record, and two flags on the wire. First the notice and the command, then binding and moving with a new number for each member, then rules 13 and 14.

## Results

| Case | Before | Half open |
|---|---|---|
| `flood`, 1,000 nodes, 180 s, seed 1, no give-up | p99 never | No violation. p99 401 ms, 99.61% within 2 s, slowest resume 10.5 s. |
| The same with 10,000 nodes | Not run | No violation. p99 871 ms, 99.44% within 2 s. Two messages are `unknown`, and some resume is unfinished at the end. |
| Real processes: a clinic and two of its four friends drown under load, and it is restored from a backup | It waits for a give-up | Mail flows both ways after 10.1 and 10.2 s. It is whole 2 s after the two are back. |
| Real processes: a node that carries 1 MB of pouches loses its disk, at 64 kbit/s | 88 s | It reads new mail after 10.5 s. |

The search found three faults in the log's part:

- A node whose disk had failed opened half with its term only at friends. After a restart it could not say that a letter was never taken. The node's own disk now has the term first.
- A friend that had been given up was the only one in reach, so the node stayed closed. Such a friend is now asked again.
- Two half-open eras had no order because of a wrong date, and that date then gave an old entry its age. No date counts between such eras.

A wait for former friends is half open too, so new mail passes it. The past still waits for the owner's give-up, and so does an early entry for a reader with no cursor. The search's owners make none, so it still counts such seeds as failures: 6 of the 9 that were tried.

## A dead friend

In the flood, control traffic rose to about 310 bytes a second on a link, and fell to 47 once friends were given up. The guess was that asking for dark friends cost that.
`sim --causes` showed beacons instead: 56 packets a message at 400 nodes, and as many acknowledgements. All 187 calls were for two clinics that were catching up.
Such a node has a field and answers no request, which is just how a poser looks. So each of its senders flooded the network, and did so again after twice the wait.

A closed node now replies to a request with an empty datagram, which ends the suspicion. It does not in its first 10 s, so ordinary starts cost nothing more.
A real answer would have let letters leave. Senders on 0c78beb7 skip the reply, and go on calling until they are upgraded.

| `flood`, 1,000 nodes, 180 s, seeds 1 to 3 | 0c78beb7 | With the reply |
|---|---|---|
| Control bytes a second on a link | 308, 327, 295 | 45, 50, 45 |
| Stretch | 2.02, 1.91, 1.76 | 1.27, 1.29, 1.26 |

That is what giving the friends up achieved, so the dead friends themselves cost next to nothing. The stretch had presumably come from mail that followed the beacons' trails.
The second column also has that day's other changes. At 400 nodes two builds that were minutes apart, without and with the reply, had 163 bytes and 41, and the second had no beacon.
