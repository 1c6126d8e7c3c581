# Is the node wrong, or the check?

The audit failed, and a checker who wrote none of the node ruled on each kind of finding. Only the brief's texts counted:
INTERFACE.md, the part of DESIGN.md to which promise 8 refers, RULES.md and FIELD-FAULTS.md. A check was wrong only if it had a
plain mistake, failed what those texts prescribe or exempt in so many words, or wanted two things that no node can give together.

**Both rounds still fail.** Ten of 528 findings were the audit's fault. The old rules are those of commit 719caaf. The counts come from
judging the same two saved rounds of real processes with both: `voltmesh-audit round/*.json.gz --examples 1000`.

| Findings | Seed 4127: old, new | Seed 11: old, new | Wrong |
|---|---|---|---|
| An accepted flood drains late | 224, 224 | 237, 237 | the node |
| `unknown` with no history lost | 22, 20 | 7, 6 | the node; the check for 3 |
| Late or never, after the destination restarted | 22, 21 | 7, 7 | the node; the check for 1 |
| A state taken back | 1, 1 | 1, 1 | the node |
| Out of order | 1, 1 | 0, 0 | the node |
| An erased letter, timed from its first offer | 6, 0 | 0, 0 | the check |
| All | 276, 267 | 252, 251 | |

Two of 4127's late letters are printed under the flood's rule, since a flooder sent them to another name. They are in the third row here.

## The flood: the check stays

> Only traffic through a cut, or to a destination, that is offered more than it can take is exempt, and the scenario decides that.

An earlier checker called these letters exempt as written. That is one reading: a letter offered during an overload is exempt for
ever. The other is that traffic is exempt while the destination *is* offered too much. The text does not choose, so it does not exempt
them in so many words. The check follows the second reading, and then adds the time that the name's links need for the backlog, and 30 s.

A node can meet that. In all three cases the maximum flow from any one flooder to the name is at least 97% of the name's links, so no cut
is in the way. And how much to accept is the node's own choice: "overload is refused at the sender".

| | Flooders' backlog at 60 s | Due by | Mean rate needed | Rate from 70 to 100 s | The name's links |
|---|---|---|---|---|---|
| `coast`, 4127 | 9.6 MB | 108.3 s | 1,590 kbit/s | 1,130 | 4,250 |
| `coast`, 11 | 8.2 MB | 111.2 s | 1,280 | 725 | 3,750 |
| `grid`, 4127 | 2.2 MB | 98.9 s | 450 | 410, of which one sender's 294 | 2,000 |

## A destination that restarts without its keepers: a narrow exception

> Promise 3: [...] or to `unknown` if the destination has lost that part of its history.
>
> Section 9: A node can't tell from its own disk that the disk is an old copy. [...] If it can't find out within the 30 seconds, it
> carries on with new mail. Each message names the boot of the destination that it was first sent to. For a boot whose history may be
> incomplete, the destination neither delivers nor says `expired`: it answers `unknown`. An ordinary restart [...] should almost never
> come to that. Count how often it does.

Suppose that a letter can have reached the old boot, and that the two friends who may have been its keepers are gone. The new boot then
sees the same as one that had shown the letter and was rolled back. Delivering would break promise 2 in that world, so section 9
forbids it and prescribes `unknown`. The old rules failed exactly that.

The design does not lift promises 3 and 6 where a node can keep them, though: `late_resume` names its only exemption. It says how to
answer a letter that names a doubtful boot. It does not make a sender name a boot that is dead or out of reach. So the new rule, in
`judge/doubt.go`, covers only what no sender can avoid. docs/audit.md stated it.

It sets apart letters 2832 and 2841 of `coast` 4127, and letter 41 of `restart` in both rounds: 4 letters. The other 50 remain.

| The letter was offered | 4127 | 11 | The node should have |
|---|---|---|---|
| with no way to the destination until after its restart | 22 | 5 | named no boot, and sent no body, until the destination answered. Section 7 wants only a probe for a name that is out of reach. |
| to a dead destination, 0.01 to 3.7 s after the kill | 13 | 5 | done the same |
| to a running later boot, whose keepers were in reach, or back within 30 s | 2 | 3 | named that boot, and kept the name through the sender's restart. It should also have waited for friends, since 30 s from the path are allowed for settling. |

The price of the second row is real. A sender cannot see at once that a destination has died, so closing it fully takes something like
a round trip before a letter names a boot. Section 8 advises against one on first contact, but says so of opening a stream, and a
cost in speed does not make a promise impossible.

**The reading not taken.** "First sent to" could mean whichever boot the sender knew of, dead or not. A trial rule that doubted every letter
offered before a restart set apart 38 and 7 letters, and left 228 and 245 findings. It would let a node lose mail that was accepted
long before the restart, on a disk that never failed, and that had never left its sender.

**Bounds.** The text gives no number for "almost never", so the rule has none, and the verdict prints the count. Its one figure is
the 30 s: if a keeper is in reach by then, nothing may be given up.

**Where the rule errs, it fails the node.** A keeper counts as back at the first instant of any path to it. And a node that gives up
just before 30 s fails if a keeper returns in the time that was left.

## A state taken back, and a repeat out of order: the checks stay

> Promise 8: An old or empty disk gives no wrong answer. The node catches up from its friends first.

All three have one cause. The sender was wiped, started at 35 s with no friend in reach, and accepted a repeat at 58 s as if it were
new. Its keepers were back at 61 s, within the 30 s that section 9 gives it to find out. It could have answered 503, which no check
forbids without a path.

- Letters 2175 (`ring`, 4127) and 1644 (`ring`, 11) had been `delivered`, and became `unconfirmed` 3 s after the repeat. Promise 2
  counts its 2 s from when the node has caught up, so it could also have held that outcome back.
- Letter 3376 (`grid`, 4127) was accepted at 30 s with three copies, and read at 63.70 s, after letter 3776, which was first
  accepted at 58 s. The first order had been in reach since 61 s.

## An erased letter that is offered again: a mistake in the check

> `erased`: Messages whose every copy the scenario erased, counted apart from `lost`. The scenario must show it: the node's disk went,
> and either no friend was in reach or enough friends' disks went too.

Node n32 of `ring` 4127 took six letters with both links cut, and was rolled back. Its client offered them again at 100 s, and they
arrived within 1.5 s. The old rule counted a letter as erased only if it never settled, so it held these to the times of an offer of
which no trace was left. Had the node dropped the repeats, it would have passed.

Now the first offer is held to all that was due before the loss, and the repeat to all that is due of a new letter. That is 29 and 56
letters, with no finding. The faults must show the erasure: every friend that was ever in reach counts, whatever the 202 said.

Planting faults for this showed a hole. An outcome that was due *before* the sender lost its disk was put off until its friends were
back. That is closed, and changes neither round.

## Review

A second checker, who wrote none of the node or the audit, reviewed the above. It also had the three issues on promises, speed
and the last check. **Both rounds still fail:** 262 findings for seed 4127, and 253 for seed 11.

| Findings, from the same saved rounds | 4127 | 11 |
|---|---|---|
| An accepted flood drains late | 224 | 237 |
| `unknown` with no history lost | 15 | 7 |
| Late or never, after the destination restarted | 21 | 8 |
| A state taken back; out of order | 1; 1 | 1; 0 |
| Set apart by a doubt | 8 | 0 |
| Unread behind a flood, and not yet due at the end | 425 | 579 |

### The new rules were too loose

Both corrections are right in kind. But eight records of a wrong node passed, and each is now a planted fault.

| The wrong node | Now |
|---|---|
| Says `unknown` of a letter that was read, and is on its intact disk | There is no doubt about a letter that was read. |
| Skips a letter *before* it restarts | Only a letter that arrives after the restart can pass another. |
| Doubts a letter that was still on its way at the kill | The links' delays count. |
| Forgets a letter in a wipe, 75 s before its keeper is wiped too. The rules of 719caaf caught this. | A friend's loss does not count once the node has had 30 s to catch up from it. |
| Gives a second id while its keeper still has the first | A letter is erased at the last loss, not the sender's. |
| Calls a repeat `unconfirmed` before its deadline | That is an early failure. |
| Lets later mail pass a repeat with the same id | The repeat has a place in the order. |
| Accepts a huge flood, and moves none of it | See the flood, below. |

The third takes back three of the four letters that had been set apart. Letter 2841 of `coast` needed 25 ms, and letter 41 of
`restart` 14 and 16 ms. Each had at most 10.

The older plant that was altered is as strict. Its second id now gets an outcome, because the new rule rightly wants one. Without
that it gives the same finding of order, and one more.

### A letter for a dead or unreachable destination: upheld

Section 9 does read as if such a letter names the boot that its sender knows. Section 8 and the issue on speed both want no round
trip on first contact. But the issues rank these texts:

> All eight promises [...] must hold on any graph, under any mix of faults, within the limits that they state. DESIGN.md sections 4
> to 9 say how we expect to get there; [...] expect to change it.
>
> No gain may cost a promise.

Promises 3 and 6 state no such limit. The allowance of 1 `unknown` in 10,000 is no excuse either: it comes on top of "no violation", for
a hurricane that wipes disks. The node's author measured a round trip in a simulated storm of 2,000 nodes: the median went from
168 to 250 ms, and the p99 from 476 to 708. That is a cost, and it misses the last issue's "p99 has not got worse". It does not show
that the promise cannot be kept, and RULES.md puts lost mail first.

A round trip alone is not the whole remedy. A sender that restarts or is wiped must also know that a letter never left, so its
keepers must hear before the letter first does.

### One rule was loosened, and later reverted

Sometimes the sender cannot know that. Take a line a-b-c with both links cut. Node a accepts a letter, a and c restart, and b is
wiped. All three then see the same as if the links had come back, c had shown the letter, and both ends had been rolled back.
Delivering it or calling it `expired` is wrong in that world, and anything else failed the audit in this one. No round trip helps,
and only a clock that is trusted across boots could tell them apart.

`witnessWiped` in `judge/doubt.go` makes that a doubt for good, from the faults alone. It sets apart letters 3208, 3818, 3834, 3840, 3846, 4054
and 5141 of `hubs` 4127, and none of seed 11. There the wiped friend is a hub with other friends. The rule assumes that those cannot rule
out having been cut off from it just before its kill. **This loosens the audit, so it needs a check of its own.**

The rule is kept narrow, and may still want too much. It covers neither two ends whose keepers are only away, nor a destination
that hears one keeper of two, though section 9 calls that no quorum.

**A third checker reverted it,** for these reasons:

- No text exempts the letter in so many words. Section 9 speaks of the boot that a letter was sent to, and this one never left.
- The two worlds differ. In one, the reader's cursor is past the letter, and the audit's readers all bring theirs. The node now delivers or
  truly expires six of the seven letters. The destination of the seventh, 5141, was rolled back, but that erased nothing that its inbox had shown.
- The audit never wanted the impossible. In the other world every copy of the entry is erased, and scripted records of it pass with a double, and with `expired`.
- It also set apart a letter that *was* delivered, 140 s after its path came back.

The argument still holds for a client with no cursor, which the audit does not play. Without the rule, the saved round of 4127 has 269 findings,
and each later round of 4127 in which it had applied has one more. No other changes.

The older rule for a letter in doubt has two of these weaknesses. It ignores cursors, and a doubt for good excuses any delay of a letter that does come.
It is unchanged, and excuses nothing in the [last three rounds](promise-check.md#after-cursors-began-to-vouch).

### How long a flood is exempt: upheld

This is the closer call. The interface can be read to exempt a flood's letters for good, and the lab's checker exempts them while a
perfect queue for all that was offered would not be empty. By either reading, the 461 findings are not violations. The issue on
promises also asks for no use of the links when one shelter is flooded.

But none of those texts says that an exemption outlasts the overload, and that issue wants stranded mail to move "as soon as a way
opens". The check asks for no rate, since the node chooses how much to accept. Nothing shows it wrong, so it stays.

It has a weakness. The scenario should decide what is exempt, and here a node is excused for longer if it accepts more. On `hubs`
it accepted 101 and 93 s of the name's links, and on `grid` 11, 37 s. Nothing was due before those records ended, so their pass says
nothing about draining. **A larger quota would hide the finding, and fix nothing.**

A trial that capped the allowance at 30 s gave 1,150 more findings. It was dropped: it would fail a node that accepts stranded mail as
section 7 says, and then drains it at the full rate of its links. Instead the verdict counts the letters that were not yet due, and
each sender must get something through, as promise 6 says. That finds letter 1800 of `grid` 11.

Two holes are left. A flooder's mail to other names shares the exemption, whether or not it crosses a full cut. And a letter's way to
its destination may lead through a relay that was killed while it held it.

### Commit dafed22: sound

It keeps every earlier assertion, on the same 24 restarts. Over 20 seeds the last third of the restarts cost 0.99 to 1.03 times
the second, against a limit of 1.06. With 25 bytes more added for each restart it now fails 18 seeds of 20, where it had failed all 20.
The limit on a lossy join only added a way to fail, and 402b37a has since halved it.

## The rules for the rebuilt mail

The interface changed promises 3 and 8, and the design of mail was replaced. A checker who wrote none of the node, and did not read it, rewrote the rules from the
interface and the design alone. Everything above describes the old rules, whose last commit is e73af8b.

**Two rules were wrong,** as they wanted an answer that a node cannot know.

| Old rule | New rule |
|---|---|
| A node that lost its disk serves 30 s after one friend is in reach, and letters to and from it are due 30 s after a path. | Its 30 s begin when all its friends are in reach by some path, or given up. Serving before it can have heard them all is now a finding. |
| `unconfirmed` settles 30 s after a path. | So it does if the letter arrived. Otherwise the destination's friends must be in reach too. |

**Three more follow from the design.** Each is as narrow as the faults can show.

| Old rule | New rule | Why |
|---|---|---|
| Nothing fails before its deadline. | `unknown` may, if history is lost. | The interface sets only a latest time, and the destination's `unknown` settles a letter at once. |
| `unknown` needs a letter that was offered before the loss. | It needs one that was offered before the node had caught up, and a friend's copy gone too. | The node cannot know when its history ended. But a dark friend is no longer lost history. |
| An entry that was read is at two friends. | It is at one, and at two once it is `delivered`. | The design shows an entry once it is safe. |

An outcome that was said with no friend in reach may also go with the disk, as an offer or an acknowledgement may. The design says so, and the old audit had no case of it.

**Stricter:**
- `doubt.go` is gone. Its six excused records are now planted faults or are covered by them. A plain restart excuses nothing.
- Erasure no longer excuses a double, a false `expired` or a second id for a key.
- A snapshot counted as an outage of every link, so each acknowledgement of the next 30 s counted as confirmed alone, and **none that a rollback undid could fail "acknowledged mail stays freed"**. A new planted fault showed it.
- A letter that was read must become `delivered` within 30 s of a path, whatever its deadline.
- What a node wrote alone counts as copied once a link has been up for 30 s.
- New checks cover cancels, the outbox, `urgent`, `age_s` and each of two readers.

**Late or never.** The old record ended at 132 s, so a slow letter and a lost one looked alike. The driver now goes on until nothing has arrived for 30 s.

**A choice.** The design's paragraph on the limit names only clients with no cursor. Its rules for two branches also fail letters early, and can give `unknown`. Both follow from the same
proof: a sender on an old image accepts a letter that is delivered, and the lost branch's earlier letter can then only break the order or fail. They are counted with the limit, and only where the record has letters to that name on both branches.
