# The half-open node, and roles

This entry is a design. [Its model](../internal/lab/floodmodel/README.md) has the 14 rules, which are cited here by number. Of all this, only the fix under "A dead friend" is built.
Measured figures are from the simulator. Sizes are worked out from today's encoders.

## The problem

A flood takes a clinic's node and a few of its friends. The replacement waits for every friend, so it sends and receives nothing until its owner gives the dead ones up.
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

The model lets a sender abandon at any time. The build should do so only if the node has said that the claim is otherwise good, and either the letter has failed, or a later one has waited 10 s behind it. A lone letter then waits, and arrives once the node is whole.
A sender that has restarted since the letter left must wait: on an image it could abandon what it had called `delivered` (`abandon-own-boot`).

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

## Records and fields

A mark takes 7 to 8 bytes in a node's first term and 14 to 15 later, or 1 to 2 beside one of the same boot. A term takes 8. The numbers below are reserved.

### On the wire

| What | Where | Bytes | When | 0c78beb7 |
|---|---|---|---|---|
| Position of `Last` | Field 0x58 of an answer's first `Taken` | 9 to 17 | Each receipt | Skips it. A receipt without one leaves the name with no position. |
| The same, as a place only | Field 0x59, if the request's `Heard` was taken in this boot and term | 3 to 5 | Instead, for all but a sender's first in each boot | Skips it. |
| Wait for history | A datagram 0x28: the era, a reason, and the request's serial | 11 to 13 | In place of any answer, to a sender with no good claim | Skips it, and sees a closed node. It is no answer, as that would let letters leave. |
| Claim | An item of a new kind. Field 0x5a is the position, and 0x5b the abandoned letters, as a set of at most four runs. The request names the era. | 1, and 9 to 17 until the first receipt. 12 to 20 more for an abandoned run. | Each request to a half-open node | Never gets one. |
| Never taken | Flag 0x5c on `OtherEra` | 3 | Once whole, for the node's own half-open era | Never has such a letter. |
| Floor of one term | A keeper's verb, with a mark | 16 | A half-open trim | Skips it and drops nothing, so it may fill up. Never send it `Drop`. |
| Read mark | After the fields of the verb `Mark`: a position, whether it covers earlier terms, up to 64 senders of 4 bytes, and a MAC of 8. The keeper returns the latest in its answer. | 11 or more | At most each minute, if the log has changed | Skips it. Fewer senders flow, and nothing is wrong. |
| Role | A notice: name, generation, members and former members, signed | About 80, and the names | When it changes | Skips it, and knows no such name. |
| Role's letter | The role in the trailer. Flag 0x5d on a question and its answer says "for a role". Flag 0x5e on a cancel and a refusal says "the message has failed". | The name and 2; 3 for a flag | Role mail | Does not return 0x5d, and is passed over. Its refusals count. |

So a text with its receipt costs 3 to 5 bytes more, and no frame. Its outcome's copies grow by 15 bytes each at most. An idle node sends nothing more.
The radio work may prefer to fold the place into the head of a short answer, where it could replace `Proof`: a position under a MAC shows an old disk as well as that does.

### In the log

| Kind | What | Bytes | `Judges` |
|---|---|---|---|
| The outbox's outcome | Gains the position, and a flag for abandoned | 8 to 16 | |
| 0x90 | For one name: the last number, its position or "not known", and abandoned runs. It is written when a trim or the ledger drops the outcome that had them. With no name, it says that some were forgotten, so that no name may claim "none". | The name and 16 to 32 | No |
| 0x91 | A sender, and the letters that are never listed. It is in the batch of the entry that passes them, and is always live. | The name and 11 to 19 | Yes |
| 0x92 | An early sender, and the position that a reader needs. It is in the batch of its first entry, and dead once the node is whole. | The name and 9 to 17 | Yes |
| 0x93 | The page's place. Only the last is live. | 8 to 16 | No |
| 0x98 | A role's letter is bound: number, member, era | The name and 10 to 25 | No |
| 0x99 | A member has refused it: number, member, whether it has noted the failure | The name and 10 to 18 | No |
| 0x9a | At a member: a refusal that ends the message | As `kindRefused` | Yes |

None needs a commit or a sync of its own, as each joins a batch that is written anyway, or can wait for the next. A claim may be checked against an acknowledgement that is not yet safe, since the entry becomes safe only after it.
A position must name the boot, so it stays true if copies are ever sent before the node's own sync.

An upgraded outbox knows which names it has written to only if it has never dropped an outcome. Otherwise it writes the nameless 0x90. Alerts need the same care, as their receipts are not in the ledger.

**A half-open term** is a sealed `past.Term` with a flag, the terms that it follows (8 bytes each), and the dark friends. It keeps nothing and makes nothing void.
A keeper holds only one term and one `Safe` mark, and a later one replaces each. So this record must carry the last whole term, each `Safe` mark that was heard, and any doubt. It must be above a friend's term before that friend takes copies. Its `State.Era` and the published era stay the old one.
To a keeper on 0c78beb7 it is a term like any other.

**A cursor** gains a third series for early entries, and a flag on each position that was made while half open. Such a position covers only its own term. Each takes up to 25 bytes. A cursor of 0c78beb7 is one with neither. An unknown term in a cursor must raise a half-open node's term, and not close it.

## The plan

Each step leaves main right. Until step B3, no node ever opens half, and the switch for that is set only by tests. A, B and C can go side by side.

**A. Claims** (`letter`, `outbox`, `inbox`)

1. Positions in receipts and outcomes, and 0x90. Land this first: a town needs receipts with positions before any claim is of use.
2. The datagram 0x28, the claim and `waiting_for: history`, against a scripted destination. Rule 5. An era may now go down, so check each `<` on eras in `answer.go` and `era.go`.
3. The inbox admits by acknowledgement, answers only for its own terms, and leaves riders and pouches with no claim unanswered. "Never taken" uses `takeBack`.
4. Abandoning, and 0x91. A closed entry becomes a refusal with `noEra`, which already answers `unknown`.
5. The half-open sender, rules 9 and 10. It holds `Oldest` back until a destination is crowded, as for an outrun letter. The merge uses `dropTwins` and `stand`.

**B. The log** (`past`, `copies`, `keeper`, `maillog`, `mailbox`)

1. The term's new fields, and `Follows` in place of each comparison. `Had` is false across a half-open term, and `Everywhere` is false until the node is whole.
2. The guard's phase `halfOpen`, in which the catch-up and the copier share the sessions. Old batches are stored but given to no user, except that the inbox is told the acknowledgement. Tickets and cursors of other terms no longer close the node. No `Refill` and no `Drop`. A restart stays half open.
3. Becoming whole: `Choose` as today, with the half-open terms kept whole. New users replay the log beside the old ones, and take over in one step. Then open half after 10 s. That must wait for A1 to A5, C1 and C2.
4. A restore that waits for former friends is half open in the same way, with a dark friend that has no name. Its new mail flows as soon as one present friend takes copies.
5. Fetch the newest batches first, and open before the rest has come. The rules hold with any part in hand. Evictable batches come last.
6. The floor of one term. Until then a half-open node does not trim. Delete `returned.go` and the reprieves.

**C. Readers, applications and judges** (`feed`, `state`, `apps`, `api`, `lab`)

1. Cursors with a position for each half-open term. Old ids and conversations get 503, and lists say that they are partial.
2. Rule 11, by each row's birth. While half open, free nothing on behalf of named readers and forwards, as some may be dark.
3. The status, the page and the outbox say who waits for what. The judges demand the flow of `shouldFlow`, and the search draws friends that never return, and second losses.
4. Rules 7 and 8, with 0x92 and 0x93. Then measure the share that flows, and decide on marks at every friend.

**D. Roles** need none of this, and can follow C: the notice and the command, then binding and moving with a new number for each member, then rules 13 and 14.

The promises change in three places. Promise 8's 503 covers only the past. `unknown` gains the abandoned letter. And after a sender's loss, old mail that new mail has passed fails, where today both wait.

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
The datagram 0x28 must end a suspicion in the same way.
