# Checking the promises from outside

Clients and a judge that share no code with the product or the lab's checker were run against real processes. They
use plain HTTP, the `voltmesh` commands, and `voltmesh-lab up` and `fault`. Those of rounds 1 to 5 were not kept.
From round 6 they are `voltmesh-audit`, and [docs/audit.md](../internal/lab/audit/README.md) has their list of promises.

## The promises

| Source | Promise | Result |
|---|---|---|
| 1 | An accepted message survives kills and lost disks; a refused one never arrives | held |
| 1 | `copies` is 1 only with no friend in reach, and at most 1 more than the friends | held |
| 2 | Read once and intact; `delivered` is true; what arrives ends `delivered` or `unknown` | held, but see finding 3 |
| 2 | Not pending 2 s after the deadline or the catching up; time switched off counts | held |
| 3 | `expired` never arrives; `unconfirmed` is never early; only the listed changes of state | held |
| 3 | `unconfirmed` settles within 30 s of a path | **broken** until 87d86ef, finding 1 |
| 3 | `unknown` only where history was lost | only as the docs weaken it, finding 2 |
| 4 | The right destination and sender; hops from the graph's distance to 512 | held, 130 hops at most |
| 4 | No plain text on the wire or on a relay's or keeper's disk; damaged and replayed packets do nothing | held |
| 5 | Order for each sender and destination; a failure blocks nothing | held |
| 6 | Mail arrives, and modest offers are taken, once a path has been up for 30 s | **broken**: finding 1 until 87d86ef, and finding 5 still |
| 6 | The same inside a piece that is cut off | held |
| 7 | A flood draws 429 with `Retry-After`; what it got accepted settles; relays count no drops | held until round 5, finding 6 |
| 7 | A full inbox of 128 MiB pushes back and overwrites nothing | held |
| 8 | Unread mail, acknowledgements and cursors survive wipes, rollbacks and damage; a node serves within 20 s | held |
| 8 | An old or empty disk gives no wrong answer | only as the docs weaken it, finding 3 |
| API | One id for a key, across kills and in a race of 30; `/v1/outcomes` has every final state; pages of 64, oldest first | held, but see finding 3 |
| API | The token on every call; JSON errors; 400, 401, 404, 405, 413 and 503; limits of body, deadline, name and key; `wait`; status, metrics, trace and reload | held |
| Commands | Enrolment in single lines, repeatable, a name given once; names in any case; mangled cards; friends added and removed while running; private files; one node a folder | held |
| Commands | `send --wait`, `--key` and stdin; `sent`; `inbox` with `--json`, `--ack` and escaping; `--follow` and `--wait` through restarts; `status`; `trace`; SIGTERM | held |

Not exercised: loss of power (SIGKILL keeps the page cache), a path of over 512 links, a friend who lies, 507 and
`result_unknown`, steps of the clock, that a change re-solves only what it affects, NAT and host names, mistakes in
`voltmesh.toml`, SIGHUP, the limits on connections, the outbox, outcomes and a friend's quota, the Go client, and the
lab's other commands and its report.

## Method

A round plays four networks and five nodes set up by hand, in about five minutes.

| | |
|---|---|
| Networks | A ring with a tail (40 nodes), a grid (49), six hubs with leaves (60), and a generated coast (180) |
| Load | 98 s at about 70 offers a second, 200 on the coast. Bodies of 0 bytes to 64 KiB, deadlines of 1 s to 7 days. One name is busy. 32 clients on four nodes flood another. |
| Clients | A doubtful offer is repeated under its key, and one call in ten repeats an old key. Readers keep cursors, acknowledge late, and list the whole inbox after each outage. |
| Faults | For 62 s: kills and pauses at ends and relays, wipes and rollbacks at eight nodes of which no two are friends, cuts, and a third of the network cut off for 44 s. From round 2, a seventh of the nodes also die together. |
| Exceptions | Those in `docs/promises.md` are counted apart. The list of faults decides whether a boot could be blind. |
| Can it fail? | Each of the 26 checks on the record has a fault planted in a copy of it. All 26 are caught. |

| Round | Commit | Seed | Accepted | Read | Late | Settled late | `unknown` | Of those, both disks intact |
|---|---|---|---|---|---|---|---|---|
| 1 | d334bd3 | 1 | 33,384 | 28,354 | 17 | 5 | 28 | 9 |
| 2 | 077f00d | 1 | 39,052 | 33,305 | 5 | 0 | 30 | 3 |
| 3 | a0e2352 | 2 | 39,194 | 34,792 | 0 | 0 | 73 | 29 |
| 4 | ad45bdd | 1 | 39,485 | 33,852 | 0 | 0 | 8 | 0 |
| 5 | a25f524 | 7 | 39,225 | 33,844 | 129 | 0 | 88 | 52 |

Round 3 has another seed, and clears nothing. Other work overloaded the machine in rounds 1 and 2, with a load average
of up to 460 on 32 cores. Finding 1 does not depend on that: its control ran at the same time.

The judge had one mistake. It called four 429s unjust, because it counted a sender's recent bytes from the start of each
call. Those senders had floods in calls that were still open after more than 5 s, which the limit of 256 KiB covers. It
now counts open calls too.

## Findings

### 1. Slow keepers throttled a node that has fast friends (fixed)

All the late mail was for the busy name on the coast. It was offered about 200 kbit/s, and has 5,250 kbit/s of links.
Mail came up to 49 s after the ends were joined, and an acknowledgement took up to 14 s.

Six nodes and no fault show it. Give `d` two friends at 5 ms and 250 kbit/s, and three at 11 ms and 1,000 kbit/s. The
three send it six messages of 8,000 bytes a second in all, for 60 s, which is 11% of its links' rate.

| At 077f00d | Keepers | Refused, of 360 | Median | Longest | Over 30 s |
|---|---|---|---|---|---|
| With the two slow friends | the slow two | 85 | 24.2 s | 35.7 s | 90 |
| Without them | two fast ones | 0 | 0.36 s | 0.38 s | 0 |

A keeper's cost was twice the link's delay (`junction.LinkChanged`), with no term for its rate. `spare` and `outbid`
compare only costs. Every inbox entry must cross both keepers' links before its receipt, so the slower sets the node's
intake.

Commit 87d86ef adds the airtime of a copy to the cost. At ad45bdd, `d` chose fast keepers in five starts of five. The one
that was played through refused nothing and took 0.39 s at most, and round 4, with the seed that had failed, was clean.

### 2. An ordinary restart loses mail as `unknown`

On a line `a b c d`, send once from `a` to `c`. Kill `d` and `c`. Send again with a deadline of 7 days, and start `c`
after 3 s. The message ends `unknown` and never arrives, although no disk was lost and `d` returns a moment later.

One friend of two is no majority, so `c` boots blind and disowns its era. `rename` takes that for final. The docs allow
it, but promise 3 speaks of history that is lost, and here it is only unproven. It met 0.04% of the accepted mail in
rounds 1 to 3, once about a second after the missing friend's link came back. A blind destination could answer "not
yet" while friends are still to be heard, and the sender keep the message until its deadline.

### 3. A blind node denies its own past

On the same line, send from `c` to `a` under a key. Cut both of `c`'s links, wipe it, start it and wait 22 s.
`/v1/sent` answers 404 for the delivered message. A repeat under the key gets a new id, and once the links are back
`a` has the message twice. Both keepers had the record all along.

The rounds showed three such doubles, one at a node with seven of its ten friends in reach, and twice `delivered` going
back to `unconfirmed`. The docs list all this, but it is a wrong answer from an empty disk. An id of a boot that a blind
node does not know could get 503. A new key cannot be told from a forgotten one, so the 202 should say that the node is
blind, and `docs/api.md` should name this exception where it says how to send exactly once.

Findings 2 and 3 both repeat at ad45bdd.

### 4. Small offers are refused after a cut and after a repair

In round 4, 45 senders on the coast that were not flooding got 279 answers of 429, "the path is congested". Of those,
271 were for at most 1,000 bytes, and 70 said to wait 60 s. They fell at 15 to 25 s and 55 to 70 s, just after the
partition began and ended. Round 2, with the same seed, had none. No promise covers the first 30 s of a path, so this is
no violation, but a client that obeys `Retry-After` resumes late. The cause was not traced. The notices of queued mail
from f794c07 are the first thing to look at. In the same round, one message took 130 hops between ends at most 5 apart.

## The hop count in `kill_test.go`

Commit 766184c replaced "exactly n-1 hops under kills" by parity and at most 64 extra hops.

**The old check was wrong.** Only 512 hops are promised. At a false peak a node falls below a friend and then forwards
to it, and on a broken line that friend is behind it. In 12 runs on the line of five, all had such messages: 6 to 57 of
240, with up to 16 extra hops.

**The new check is looser than it needs to be.**

- Two nodes have no relay, so the count must be exactly 1, as it was for all 1,920 messages. The check allows 65.
- Nothing checks the count once the line has healed, so a router that always bounced once would pass.
- The bound of 64 does not follow from the allowance, which each epoch renews. The hubs showed 128 hops more than
  the shortest path. It is a fair guard on a line of five, and its comment should call it that.

A better check adds `n == 2 && extra != 0` to the condition. After the faults it waits until every node has settled,
sends 14 more messages, and wants exactly n-1 hops of each. That passed five runs of five at a0e2352.

## Round 5, at a25f524: promise 6 is broken

A second checker ran the same clients and judge once, on a clean clone, with the new seed 7. The load average was 9 to
11 on 32 cores. The ring, grid, hubs and nodes set up by hand passed. The coast failed three of the 26 checks. All 26
planted faults were caught. Commit 07ff802, which reconfirms anchors, came later and has not been through a round.

| Check | Count | What it was |
|---|---|---|
| Arrives within 30 s of a path | 129 of 15,130 | Finding 5 |
| Accepted flood mail settles | 39 | Finding 6 |
| `delivered` was read | 3 | The driver's mistake. It stopped reading at 134.5 s, and the receipts were seen at 134.7 to 134.8 s. All three bodies are in the destination's store. It should read once more after the last outcome. |

No message was doubled, reordered, damaged or falsely `expired`.

### 5. A busy name on slow links resumes late (open)

All 129 were for the coast's busy name, which has nine links of 250 kbit/s and one of 1,000. It was offered about
160 kbit/s of bodies, or 5% of their sum. A third of the coast was cut off for 44 s. Mail came up to 58 s after the ends were
joined, and seven small messages with a deadline of 45 s expired. The name's acknowledgements took 4 to 10 s until 118 s.

The coast's accepted offers and faults, played as a scenario, fail the lab's own checker too. It exempts none as overload.

| `sim` | `late_resume` |
|---|---|
| As recorded, at a25f524 and at 61af06a | 131 |
| The same at ad45bdd, so the fault is not new | 148, and 21 `false_status` |
| Without the flood | 64 |
| Without the flood, wipes and rollbacks, at a25f524 and at 61af06a | 89 |
| That, with two more of the name's links at 1,000 kbit/s | 65 |
| That, with the links as they were and no body over 1,000 bytes | 0 |

So cuts, kills and pauses are enough, given a backlog in which one body in 200 has 64 KiB. The slow acknowledgements
point to the keepers, as in finding 1, but faster links for them cure only a part. The cause was not traced further.
The assumption "Large messages fit the way" in `docs/promises.md` comes nearest. The interface has no such exception.

### 6. An accepted flood drains slowly (open)

Four senders had 3.5 MB accepted for a name with 4,250 kbit/s of links. From 60 s it read about 100 kbit/s, and 39
messages were still pending at 132 s, 71 s after the last fault. It was still moving, and their deadline was 600 s.
The replay above counts mail of this flood as `late_resume`.

### The earlier findings

| Finding | At a25f524 |
|---|---|
| 1, slow keepers | Its six nodes pass, twice: none refused of 360, and 0.39 s at most. But see finding 5. |
| 2, `unknown` after a restart | The line of four now delivers. The round had 88 `unknown`, 0.22% of the accepted, and 73 were for destinations that never lost a disk. Of those, 57 were for a hub that restarted with 14 of its 15 links cut, and ended at 55 to 60 s, around their repair at 58 s. The other 16 were for a node with two of four friends in reach. |
| 3, a blind node's past | `/v1/sent` now answers 503. A repeat under the key still gets a new id, and arrives twice. The round had no such double. |
| 4, small offers refused | Nearly gone after a cut, and still there after a repair. On the coast, 33 senders that were not flooding got 134 answers of 429: one at 15 to 20 s, and 133 at 55 to 75 s. Of those, 131 were for at most 1,000 bytes, 89 were for the busy name, and 56 said to wait 60 s. The other networks had 7. None came after 30 s of a path. |

### What the judge excused

- 43 messages ended as `unknown` and had not arrived after 30 s of a path. They are among the 88 above. `docs/promises.md`
  allows that. The interface does not, unless history was lost, and the lab would count them as `late_resume`.
- Eight failed checks concern five messages that one node accepted with `copies: 1` before it lost its disk. That is fair.

### Does the list still cover the promises?

It has a row for each of the interface's eight promises, its API and its node commands. The lab's commands and report
stay outside it. These statements in `docs/promises.md` are newer than the list, and nothing in a round checks them:

- The waits at boot (0.5, 8, 10, 12 and 20 s), and which friends are enough. Only the 20 s in all is checked. The judge
  takes any boot with one friend out of reach as possibly blind, which is much wider than the docs.
- 503 for an earlier boot's id. The judge would excuse a 404, so only the case of finding 3 shows it.
- The floors under 429 (64 messages, 256 KiB, 1 MiB), and the turns for far names.
- The assumptions about lost disks. No two friends lose disks in a round. The mail search's seeds 715826 and 706614 do
  reach them: both still give `expired` for a message that was read, which breaks promise 3 as the interface states it.

## Review of the changes to three judges

By a second checker, who wrote none of the code, the tests or the first check. "Storm" means `sim`, `run` or `check` on
a scenario with kills, pauses and cuts, and no wipe or rollback. Cases marked * were played as hand-written histories
through the checker, at cec4a57 and at ad0160c.

### The lab's checker, since cec4a57

| Change | Against the interface | Storm |
|---|---|---|
| `unknown` may come before the deadline | **Looser.** The interface has `unknown` only after `unconfirmed`, and only for lost history. The checker asks only that the destination was killed at some time. * One kill 99 s before the offer, with no disk lost, now lets an early `unknown` pass, if the message was read or its deadline is under 30 s. Both were `false_status`. With a longer deadline an unread one is still `late_resume`. After the deadline such an `unknown` always passed. | **Yes.** Read the report's `unknown` too. It was 0 in three simulated storms of 1,000 nodes at a25f524. |
| A late outcome, if the sender's copies were erased | Slightly looser. Promise 2 has no such exception, the delay has no bound, and the case is not counted. The outcome must still be true, and no outcome at all would pass as `erased`. | No |
| 30 s for a `copies: 2` sender to notice a friend | **Looser.** Any friend's lost disk turns it on, even that of a friend never in reach. * The sender's one keeper had been back for 19 s and kept its disk; the sender was wiped, and a friend who was cut off throughout was wiped 125 s later. The vanished message was `lost`, and is now `erased`. The friend who lost a disk should have to be in reach. `docs/lab.md` gives the 30 s only to `copies: 1`. | No |
| A repeat's copies are judged at its last try | As strict. That try's 202 is the promise. | No |
| Cases that `search` counts apart | **They excuse what the interface forbids:** doubles and a false `expired` (`_undone`, `_repeat`), final states taken back (`_outcome`), order and lateness (`_held`, `_given_up`, `_unknown`). `slow_copies` needs no lost disk and is the largest, at 1,741 in 10,000 seeds. `_unknown` needs none either. All are behind one flag that only `search` sets, and are printed. So "no seed failed" is a weaker claim than a passed `sim`. | No |
| `resume_max_timely_s` | As strict. It is an extra figure that decides no verdict, and `resume_max_s` is worked out as before. It also leaves out messages that had up to 30 s to arrive, so quote the two together. | No |

The allowances for clock steps, full disks and idle clients need faults that scenario files cannot hold.

### The mail search's excuses

Each row of the table in [exactly-once.md](exactly-once.md) is narrower than what it replaced, and matches
`search_test.go`. None is as strict as the interface. None touches `sim`, `run` or `check`, which share no code with it.

| Excuse | What it still lets through |
|---|---|
| Earlier mail from senders vouched for alone | Doubles, loss and a false `expired` for *all* earlier mail of that sender, also what keepers hold. Promise 8 covers that mail. |
| Order, changed outcomes and lone copies, before a loss | Lone copies are fair. A final state may change after any lost disk at the sender, even with whole keepers in reach. |
| `unknown` at a blind destination | Blindness is the node's own word, and one blind boot excuses the whole run. No disk need be lost, and a node that went blind for no reason would pass. |
| Early `expired` | Any lost disk at the sender, even one before the offer. Promise 6 wants that mail delivered. |
| A stale last event | Only after the disk that wrote it is lost. It is the mildest, but the feed is to carry every change. |

### The split test in `electric_test.go`

Commit c1a73b5 counts forwarded messages within 0.03, in place of bytes on the link within 0.05. **It is stricter.** The
bodies are all one piece of one size, so messages and bytes give the same shares, less the keepers' and receipts'
bytes. A rotor that spreads a fifth of the traffic evenly fails all three new cases and passes the old ones. The old
test still passes at ad0160c, so the change hides no failure today. The count is now the nodes' own and not the
wire's. It has no bearing on a storm's verdict.

## The lab's checker, made strict

Commit b74b872 closes the three looser rows above. Ten planted histories that passed before it now fail.

| Rule | Now |
|---|---|
| `unknown` | Not before the deadline. The destination's disk must have gone after the offer, with its friends' copies erased or a friend out of reach at its start. |
| 30 s for a sender with `copies: 2` | Only if a friend that was in reach lost its disk. |
| Erased mail | What fell due before the loss is owed. A sender that speaks of a message after the loss is bound as usual. |

The seeds in `go test` still passed. Of seeds 1 to 3,000, none had failed, and five then did for their `unknown`: 1459,
1744, 1809, 2855 and 2980. `dilemma_unknown` rose from 139 to 429. Its cause is unchanged, but it now counts cases that
had passed uncounted. At 100c49d two fail: 1809 for an outcome 17 s late, and 851 for mail that never arrives.

## Rounds 6 to 8: the audit, with seed 11

All are real processes, on four cores, so each round was played in two halves. All eight networks of the first trial at
once left clients 2 s late and gave 7,488 findings, most of which a quiet machine did not repeat. Rounds 7 and 8 have two
more small cases.

| | Round 6 | Round 7 | Round 8 |
|---|---|---|---|
| Commit | f51d921 | c2f0370 | 100c49d |
| Accepted; read | 43,394; 36,419 | 44,229; 37,942 | 43,867; 36,918 |
| The clients' worst delay | 205 ms | 376 ms | 735 ms |
| Accepted flood mail is late (finding 6) | 371 | 263 | 171 |
| Other mail is late or never comes | 40 | 19 | 17 |
| Refused on a steady path (finding 4) | 12 | 0 | 0 |
| `unknown` with no history lost (finding 2) | 29 | 36 | 13 |
| Failed before the deadline | 18 | 23 | 1 |
| A second id for a key; read twice (finding 3) | 12; 11 | 13; 12 | 0; 0 |
| Missing from the inbox after a restart (finding 7) | 0 | 0 | 2 |
| A state taken back (finding 8) | 0 | 0 | 2 |
| An outcome is late | 0 | 0 | 4 |

The other checks, and all 85 probes, held in each round. `docs/promises.md` has exceptions for a blind start, which is
where every `unknown`, second id and double came from. The interface has none.

**Finding 2 remains, in a new form.** In `restart`, `c` is dead from 10 to 13 s, and two of its three friends until
60 s. No disk is lost. A letter offered at 12 s with a deadline of 7 days used to end `unknown` at 32 s. In round 8 it is
still pending at 132 s, and has not arrived. One with a short deadline still ends `unknown`.

**Finding 3 is fixed** by c92ce45, as far as ids and doubles go. `wiped` and `rolled` failed before it, and pass.

**Finding 5** showed in a trial with seed 5 at 5ef442c, with mail for the busy name 67 s after a repair. In round 6, 25
letters between other ends took up to 38 s, many behind a large body or from the flooded name. Round 7 had none. Round 8 had
six on the hubs, and the four late outcomes, on a machine that was short of processor time.

**Finding 6 needs a cut.** `flood`, which has no fault, passes, and so does the grid's flood alone in the simulator. In
round 7, three of the coast's flooders had 251 bodies of 16 KB accepted, 184 of them during the partition, in which none
was read. From 70 to 130 s, 128 were read: 270 kbit/s, over links of 3,750. The grid read 300 kbit/s over 1,500.

### 7. Mail that was read is not listed after a restart (open)

On the ring, a client read a message at 40.89 s, as its node was being killed, and did not acknowledge it. The node
started on the same disk with both friends in reach. Its inbox, read without a cursor 0.3 s later, had the 13 messages
before that one, but not that one. On the coast, a message that was read during a snapshot was missing after the
rollback, between others that were listed. So both disks were caught just as the entry was first shown. The record does not say
whether the entries came back later. A client that had lost its page would depend on that.

### 8. States go back after a lost disk (open)

- A repeat at a wiped node with no friend in reach now has its old id, so a delivered message was reported as
  `unconfirmed`, and then as `delivered` again.
- Just after a rollback, `/v1/sent` said `pending` of a message that had been `unconfirmed` for 11 s.

The one early failure was 0.7 ms early, after two restarts of its sender.

### The audit's own mistakes

- It wanted an acknowledgement to outlive a wipe even if the node had made it with no friend in reach. That erases the only
  copy. Round 6 is counted above without those ten cases.
- It wanted an outcome on time from a wiped node whose every copy was out of reach. That node has not caught up.
- Its clients kept unused connections past the node's 10 s for headers, and called the closing an error.
- Its noisy link first put a damaged copy ahead of *every* packet. The link then stayed down for as long as that lasted,
  217 s. A failed check of a handshake makes the node drop the next 20 ms of them, and so the real one. That limit is documented,
  and the promises name no such fault, so the three packets now go in random order. The link then took 7 s to come up. Still, a
  stranger who can forge a friend's dial 50 times a second may be able to keep a link down. That was not tried.

## Review of the tests that changed with held entries

By a checker who wrote none of those changes. All runs are of the checker, the mail search or the simulator.

| Change | The old check | The new one |
|---|---|---|
| 7f12165, late rows wait for all cuts | **Wrong.** A verdict depended on the order of rows. Without the change, the flood test has 31 `late_resume`. | **Sound.** A cut still exempts only rows that must cross it, in its direction, while it is overloaded. It had no test. A planted history now shows all three, and fails on the old code. |
| e5946bf, one of two friends | **Outdated.** It waited for a read that is now held back. | **Stricter** since 9c499f2: `delivered`, once. It fails if nothing is held back. It now also makes sure that the entry was taken. |
| 9c499f2, nothing fails early | **Too loose** in both searches. | **Stricter.** A planted early failure fails 22 of 300 mail seeds. |
| 9c499f2, `expectAtDeadline` | Outdated. | It allowed 30 s where the promise is 2 s. **Tightened.** |
| 9c499f2, `dilemma_unknown` and `dilemma_given_up` | Outdated: they needed an early state. | **Looser.** After a blind start, any message that stuck for good passed, even with every friend back. **Tightened** to need a friend still away, a lost copy or later mail; or mail from another boot. |
| 9c499f2, the mail search outwaits deadlines | Outdated. | **Looser.** Any clock step or lost disk at a sender excused a message that stuck for an hour. **Tightened:** what is pending 30 s after the repair needs a cause, and an outcome within 2 s of its deadline. |
| 7663cf2, `expired` after a disowned era | Outdated. | **Looser.** One disowning excused all mail of that pair, before and after. **Tightened** to need one after the offer, and other mail. |

A planted sender that never waits for a blind node's friends passed 400 whole-node seeds and 300 mail seeds before the
tightening. Now it fails whole-node seed 310. Of 2,000 mail seeds it fails one more, or nine more once only later mail is an excuse.

My first version was wrong in three ways, each seen in a trace. It missed verdicts that a damaged destination had forgotten, a clock
that was set forward while the sender was off, and later mail that came 2 s after the last disowning. It also found outcomes up
to 8 s late after a sender's disk was damaged. Those no longer show at 8c33d62.

At 8c33d62 the whole-node search passes seeds 1 to 1,000. Two faults are open in mail seeds 1 to 2,000:

- **Mail is given up for earlier mail** (293, 1269, 1646). A destination restarts blind. If an earlier message to it is past its
  deadline, `hasOthers` counts that, and a message with an hour left is never sent again, though the friends then return.
  It ends as `expired`, which is true, but promise 6 wants it delivered, and the docs name only later mail. The old search excused
  these as `unknown`. Only later mail counts now, in the node and in the search.
- **An arrival 30.5 s after the repair** (1034), of mail to itself at a node that was rolled back and then damaged. Its state stays
  `pending` until the deadline. This fails without the tightening too.

## Review of those tightenings, and of the audit's corrections

By a checker who wrote none of them. Each narrower rule of the audit has a planted fault, and changes no verdict on four saved sets of records.

| Change | Against the interface | Now |
|---|---|---|
| 4c7d8c0 and adeba28 | Stricter than before, but for 30 s of slack for later mail, where 2 s had been seen. Any lost disk at a sender still excused giving up, and so did a node's own word, `unknown`. | 5 s; only a sender that doubted its history; the word counts for nothing. No new failure in 4,000 mail seeds or 2,000 whole-node seeds. |
| An acknowledgement with no friend in reach; idle connections | **Fair.** The first has one copy, and the second was the client's mistake. | Unchanged. |
| A wiped sender's outcome may wait | **Too loose.** Any absent friend excused it, even with a keeper in reach. | Enough friends must be missing to hold every copy. |
| 503 to readers, with no friend in reach for 30 s | **Too loose.** It passed at a node that was only cut off. So did a 503 from `/v1/sent`. | Only after a restart, and for readers until a friend has been in reach for 30 s. |
| A twin's read is no reordering | Fair against the first 202, but the twin went unchecked. | It is held to the 202 that gave its id. |
| The noisy link's random order | **Not fair.** It changed the workload after a failure. | The node is fixed, and the damaged copy goes first again. |

Those runs found two faults that the old rules saw too:

- **A repeat to oneself after damage** (whole-node seed 526, fixed). The first letter had reached no keeper. With its entry left
  and its tag gone, the repeat arrived twice. With the tag left and the entry gone, it was `delivered` and never arrived. Later changes of
  timing hid the seed, so `self_test.go` tries all 128 subsets of the records. Of those, 32 failed.
- **Mail is given up on an old receipt** (mail seed 2547 at bf98f78, open). The sender gave up a letter with an hour left while its destination
  was dead, 125 s after a blind boot's last receipt. The search replays old datagrams, which is the likely cause. It ends `expired`, which is true.

## The last rounds

Real processes on eight cores, by two checkers who wrote none of the code or the audit. No seed was played twice at one commit.
Seed 11 used the audit from before urgent letters changed its mix. At 13bfe42 all networks ran at once, and three warned of too
little processor time. Later `coast` ran apart, none warned, and the clients were at most 82 ms late. **Every round failed.**

| | 13bfe42, seed 11 | 13bfe42, 4127 | e3e6c62, 11 | e3e6c62, 4127 | 5ced317, 4127 |
|---|---|---|---|---|---|
| Findings | 202 | 402 | 350 | 307 | 394 |
| Accepted flood mail is late | 182 | 341 | 335 | 254 | 348 |
| `unknown` with no history lost | 11 | 31 | 7 | 26 | 21 |
| Other mail is late or never comes | 8 | 20 | 7 | 17 | 16 |
| A state taken back | 1 | 4 | 1 | 4 | 3 |
| Out of order | 0 | 1 | 0 | 1 | 1 |
| An outcome is late | 0 | 5 | 0 | 5 | 5 |

No round had a double or a false `expired`, and every probe held. At 13bfe42, `unknown` came 6 to 20 s after a path had returned,
though 30 s are allowed. Commit e3e6c62 waits longer, and 5ced317 waits only once. Its round was counted, but not traced.
The simulator does show a double: see "Bugs put back" in [fault-search.md](fault-search.md). The kinds at e3e6c62, of 91,182 accepted letters:

| Kind, for 11 and 4127 | Against the interface | Could the node do better? |
|---|---|---|
| A flood drains slowly: 335 and 252, on the coast. Of those, 246 and 104 were still unread at the end. | **Exempt as written.** The name was offered three times its links' rate, and delivery resumed in time. The audit is stricter: it ends the exemption once the links could have carried the backlog. | Yes. It drained at 494 of 3,750 kbit/s, and 935 of 4,250. The first checker put that down to the keepers' limit. Senders shared it unevenly: one got 90 kbit/s, and another over 400. |
| `unknown`: 7 and 26. The destination never lost its disk in 1 and 24 of those, and lost it before the offer in the rest. | **Breaks promise 3,** which wants that part of the history lost. Section 9 of the design, to which promise 8 refers, prescribes `unknown` for a history that *may* be incomplete, and wants it rare. It met 0.04%. | In part. The 25 s count from the deadline or the boot, so after a long cut it still came 2 s after the path, and 6 s before the last friend. Sixteen were at two intact leaves whose hub had been wiped. |
| Mail waits for a blind node's friends, or is passed by later mail: 4 and 5. Three came after 30 to 50 s, and six never. | **Breaks promise 6.** Section 9 forbids the delivery, but `late_resume` has no such exemption. | In part: see below. |
| Mail is given up, as the destination's history is lost for good: 3 and 13. Two of those are a flooder's, and are counted as flood mail above. Nine were for the intact leaves. | **Breaks promise 6,** in the same way. The sender sees `pending` until the deadline. | In part: see below. |
| A settled message is `unconfirmed` again, for 1 to 10 s: 1 and 4. The sender had lost its disk, and had no friend in reach. | **Breaks promises 3 and 8.** Each returned to its true state. | Yes, by holding such outcomes back until it has caught up, which promise 2 allows. |
| Out of order: 0 and 1. A wiped sender with no friend in reach took a new letter, and then the repeat of an older one. | **Breaks promises 5 and 8.** | Probably. Its keepers were back, with the first order, 5 s before either letter arrived. |
| Five late outcomes and a late letter, on the ring of 4127. | **No.** They had `copies: 1`, were erased by a rollback, and were offered again at 100 s. They arrived 1 s later. | The mistake is the audit's, and is left in it. |

"What no protocol can keep", in [fault-search.md](fault-search.md), is overstated. It holds for a letter that may have reached the old boot. Many
of these were offered when the destination was already dead, and a round trip before a first send would save them. Others were
offered after the blind start, and were lost only because their sender then restarted.

The audit's list still covers the interface's promises. It lacked urgent mail, restores and the page's token, which are now in it.
`docs/promises.md` promised too much in four places, now corrected: that a node cut off before it stopped is spared (a hub was
not), that only an old disk loses history, the order of repeats, and how soon a backlog arrives.

### Review of five more changes to tests

| Change | The old test | The new one |
|---|---|---|
| `TestRestartsWithOldPacketsInFlight` | **Wrong.** It fails 5 seeds of 40, though the cost levels off: at 16.4 kB a restart, over 480 of them. | **Looser.** With 200 bytes more added for each restart, it fails 5 of 40, and the old one 17. **Tightened:** it also compares the last two thirds of 144 restarts. That catches 25 bytes in 20 seeds of 20, and fails none without. |
| `TestALongLossyLinkJoinsSoon` | There was none. | It checked a mean, and could hang. **Tightened:** each run must join within 30 s. Its slowest takes 28.4 s. **Of 500 seeds, three take longer,** up to 40.4 s, on a link that promise 6 just covers. |
| `TestLosingALandmarkMovesOnlyItsOwnRecords` | Outdated by the spare homes. | **As strict.** It checks the order of all nine, and the same 23% around the expected share. |
| `sim.Run` starts without waiting for quiet | Wrong. `settle_s` is the time until every name is in reach, and real runs do not wait for quiet. | **Stricter** on the nodes, since traffic starts sooner. `settle_s` is smaller for it, so figures from before ad8c9e1 do not compare. |
| `Beside` in mail's pretend network | **Wrong.** It said that a dead friend's field was still there, so each boot waited for that keeper. | **Fair,** and no assertion changed. It knows of a death at once, so only tests of whole nodes meet a field that lingers. |
| The first letters in `TestMailWaitsForABlindNodesFriendsUnlessItBlocksOtherMail` | Outdated. Without them the doubtful letter is now simply delivered, once. | **As strict.** They bring the case back, and no assertion changed. |

## After cursors began to vouch

A checker who wrote none of the code played seeds 11, 4127 and the new 90533 once each at 13d8165. They were real processes on 13 cores, beside
three large simulations on other cores. The clients were at most 32 ms late. The authors had played the earlier rounds while they made the fixes.
**Every round failed.** The kinds are those of today's rules, without the [loosening](audit-rules.md#one-rule-was-loosened-and-later-reverted) of 9e6be11.

| Node | Seed | Findings as played | Today | Flood is late | `unknown` | Other mail is late or never comes | The rest |
|---|---|---|---|---|---|---|---|
| 719caaf | 11 | 252 | 253 | 237 | 7 | 8 | 1 state taken back |
| 719caaf | 4127 | 276 | 269 | 224 | 21 | 22 | 1 state taken back, 1 out of order |
| The first cursor fix* | 11 | 484 | 484 | 429 | 4 | 50 | 1 late outcome |
| The first cursor fix* | 4127 | 336 | 336 | 309 | 2 | 18 | 4 states taken back, 2 wrong in `/v1/sent`, 1 late outcome |
| A later version | 4127 | 350 | 351 | 338 | 2 | 3 | 8 unacknowledged letters not listed after a restart |
| A still later one | 11 | 546 | 546 | 536 | 5 | 5 | |
| A still later one | 4127 | 158 | 159 | 154 | 2 | 3 | |
| **13d8165** | 11 | 512 | **512** | 501 | 5 | 5 | 1 state taken back |
| **13d8165** | 4127 | 159 | **160** | 155 | 2 | 3 | |
| **13d8165** | 90533 | 186 | **186** | 180 | 3 | 2 | 1 state taken back |

\* These two ran at once, on 8 cores each and one disk, which was too little.

**Flood mail apart, every finding is at a node that lost its disk.** Those 22 concern 19 letters. Three of those were from a flooder to
another name, and the verdict prints them under the flood's rule.

| Round | The node at fault | Letters |
|---|---|---|
| `grid` 11 | n30 was rolled back, and later restarted with no link up. No friend lost a disk. | 927, 998, 1177 and 1286 `unknown`; 1764 and 1800 passed |
| `hubs` 11 | n10 was wiped, and its only friend rolled back. | 5634 `unknown`; 2216 and 2694 passed |
| `grid` 4127 | n42 and one friend were wiped, and the other rolled back. | 6794 `unknown`; 6933 and 6981 passed |
| `hubs` 4127 | n18 was rolled back, and its only friend wiped. | 5141 `unknown` |
| `hubs` 90533 | n16, the same. | 1317 still pending |
| `ring` 90533 | n39, the same. | 4712, 4721 and 4770 `unknown`; its own 3799 went from `expired` to `unconfirmed` for 4 s |
| `coast` 11 | n158 was rolled back, and started with five of nine friends cut off. | Its own 1603 went from `delivered` to `unconfirmed` for 18 s, after a repeat |

The first row is worth a trace. Both of n30's boots listed all that its client had read, so its cursor might have been expected to vouch.

**The flood is not fixed,** and seed 11 has twice the findings. On its `coast`, the drain from 70 to 100 s went from 726 to 764 kbit/s, but the backlog from 8.2 to
9.4 MB. On its `grid` the rate is the same, and a slightly smaller backlog made 202 letters due just before the record's end. The `coast` of 4127 went from
1,133 to 1,541 kbit/s. Over the three rounds, `grid` and `coast` drained at 19 to 36% of the name's links, and `hubs` at 68%.

## After the fix that frees mail during a flood

Another checker who wrote none of the code played the same seeds once each at 33fd957, as real processes on 16 cores. The clients were
at most 27 ms late. **Every round failed,** with no new kind of broken promise.

| Seed | Findings | Flood is late | Of those, unread at the end | `unknown` | Other mail never comes | State taken back |
|---|---|---|---|---|---|---|
| 11 | 549 | 539 | 451 | 5 | 5 | 0 |
| 4127 | 212 | 207 | 75 | 2 | 3 | 0 |
| 90533, without `grid` | 159 | 153 | 72 | 3 | 2 | 1 |

- The 21 findings that are not flood mail concern the letters in the last section's table, less 1603 on `coast` 11. Each node at fault had lost its disk.
- Late flood mail rose from 501 and 155 in the two whole rounds. The drain is much the same, at 18 to 37% on `grid` and `coast`, but the backlog on
  `coast` 11 grew from 9.4 to 10.5 MB. One round a seed, on more cores, cannot show whether the fix is the cause.
- **The `grid` of 90533 did not start,** so that round exited 2. The API port that `voltmesh-lab up` gave n34 was in use
  (`bind: address already in use`). What held it was not traced, and the seed was not played again.

## After the quota and the cursors' accounts

A checker who wrote none of the code played eight seeds once each at 7081599, as real processes on 16 cores, beside simulations. The clients were at most 339 ms late.
**Seeds 11, 90533, 302 and 201 passed, and so did the new 68219, 770413 and 2956081. Seed 4127 failed, with one finding.** Since 765b85d no judge, plan or checker had changed, and the driver only in how it holds ports.

On that `grid`, n13's client read letter 4626 at 39.99 s, and n13 was killed within 40 ms, with two of its three friends. It opened blind at 53.16 s and listed
the 21 letters before that one, but not that one. This is finding 7 again. The entry was shown before the removal of its [held mark](held-entries.md#shown-only-once-the-mark-is-gone)
was synced. Mail's pretend network showed the same with a kill at the read, and not with one 200 ms later.

**One more round, of 4127 at 7eb3cec, failed with 11,845 findings.** By the checker's mistake it ran beside another audit, on the same cores and disk, at a load of over 450.
So it cannot judge the fix, and it spoilt the other's rounds too. Of the findings, 11,751 are lateness, refusals or an inbox that did not fill in time, and 92 are too few `copies`.
**Two are wrong answers after a blind start, and were not traced.** On `grid`, n42 listed at 134.61 s a letter to itself that it had freed by 108.60 s. On `hubs`, `/v1/sent` called
letter 869 `pending` at 63.20 s, against its outcomes. A round of seed 615087 was stopped within 30 s of its start, to free the machine.

| Change to a test | The old test | The new one |
|---|---|---|
| The set-up of the backlog test (1bd71d2) | Outdated. The quota refuses 63 to 91% of its letters. | **Looser at its one seed.** Both fail at 97bea65, but only the old one at d07c760, where senders got uneven shares. Over six seeds there, the old fails four and the new five. **Tightened:** near and far senders are played on three seeds, which fails d07c760, and every offer must be accepted. |
| `TestDilemmas` (879b11d) | Outdated, since the checker's excuse had come to need a lost disk. | **Looser.** Two cases that must not be excused had no lost disk, so they passed for that reason alone. A checker that wanted no blind start, or took any earlier one, went unnoticed. **Tightened:** both have the wipe, and a new case loses the disk too late. All four planted faults are caught, and one was before. |
| A new field in two of mail's tests; a host that records notices in the relay's | Outdated by the types. | As strict. No assertion changed. The other edits only add cases. |

The backlog test has little slack. On seeds 1 to 6, its fast path drains at 65 to 72% of the ceiling, and seed 2 is under the limit of 68%. The old set-up at 765b85d got 66 to 75%.

### After the last fix

A further checker who wrote none of the code played 7eb3cec. Seeds 11, 90533 and the new 5830917, 64402 and 1938475 passed. Its 4127 was the other round in the overlap above, which
also took the first 49 s of its 11. That 4127 failed with 10,590 findings, of which 408 were too few `copies`, two were offers with no answer for 60 s, and one was an outcome
missing from the feed at the record's end. The node's author then played 4127 once more, alone, and it passed. The failed rounds stand as a finding about starved machines.

In the eight rounds at 7081599, 302 disks were lost, and 396 of 1,350 starts had most friends away. Of 82,889 flood letters 7,296 were accepted, and all were read by 91 s.

## After the fix for slow disks

**Seed 4127 failed at b615878, with 6 findings,** while three large simulations had the machine's other cores. Four flood letters on `hubs` were up to 0.5 s late, and `hand` sent too few
bodies in its 100 s to fill an inbox. A 202 took 0.6 to 1.5 s. [The keepers were then changed](keepers.md#slow-disks-and-a-backlog), and the audit was not.

Another checker who wrote none of the code played 0593c4f, one round at a time and each once. **Seeds 4127, 11 and 90533 passed, and so did the new 7726051, 318664 and 9041277.**
These rounds had an otherwise idle machine, but for a few seconds of scripts and unit tests on other cores, and the failed one had not. So they do not show that the change cures that failure.

The median 202 was mostly under 100 ms. In the worst 10 s of `hubs` or `coast` it was 139, 74, 2,214, 1,259, 113 and 1,399 ms, in the order above. The cause was not traced. The clients were at most
284 ms late, on 318664, for which the audit warned of too little processor time.

A script apart from the judge read the records' 264,201 accepted letters and 231,504 reads. It found no double, wrong body or destination, `delivered` that was not read, `expired` that was, or final state that changed.
190 letters were read out of their first order, and 705 had no final state. For each, the sender had lost its disk, and so had as many friends as its 202 counted. The 190 had been offered again, and were in order from then.

**The review found a false `expired` after one lost disk,** which no round showed. In mail's pretend network, a sender with three friends reaches only one. A keyed letter arrives, and its receipts are lost. The sender
is rolled back, and starts with only the other two in reach. It counts its history as sure, so `mayHaveTwin` is false. A repeat that misses its deadline is `expired` until the first friend is back, and then `delivered`.
That happens with deadlines of 5 and 20 s, even if a cursor is ahead of the disk, and not after a wipe. Mail's code of b615878 does the same. It is not fixed at 0593c4f.

## After the fix for a false expiry

A further checker who wrote none of the code played 66ab0c9, one round at a time and each once. **Seed 4127 passed, and so did the new 5820913 and 6647302.**
The machine was otherwise idle, but for some seconds of scripts and unit tests, a few of them on the audit's cores during 4127. The clients were at most 172 ms late.

The earlier scripts read the records' 131,665 accepted letters and 116,265 reads. They found no double, wrong body or destination, `delivered` that was not read, `expired` that was, or final state that changed.
88 letters were read out of their first order, and 215 had no final state. For each, the sender had lost its disk, and so had as many friends as its 202 counted. The 88 had been offered again, and were in order from then.

**The fix cures the reported case, but not its neighbour.** The last review's eight cases pass, of which the four rollbacks fail at 0593c4f. `TestARepeatIsCheckedUntilEveryFriendHasAnswered` has those four, with the
same timing and assertions, and fails without the fix. But in all of them the destination answers while the third friend is still away.
If that friend is back first, the history is final, `mayHaveTwin` is false again, and the repeat's refusal settles the id as `expired`. It arrived once, and is still `expired` 90 s later.

In mail's pretend network, the friend came back 0 to 29.5 s after the repeat, with both deadlines, and with and without a cursor. No case after a wipe failed. The last two rows were tried only to find the cause, and were not committed.

| Code | False `expired`, of 240 rollbacks | If the sender also restarts after the repeat |
|---|---|---|
| 0593c4f | 236 | not tried |
| 66ab0c9 | 236 | 166 |
| A keyed offer is `doubtful` if the history is not final | 0 | 166 |
| Every keyed letter may have a twin | 0 | 0 |

## After the last fixes for a false expiry

A further checker reviewed 7a8bc7d, and played d84bfe6, one round at a time and each once. It wrote none of the code but the five-line change in d84bfe6 and its test, which came from that review.
**Seed 4127 passed, and so did the new 8351729 and 4460187.** The machine was otherwise idle. The clients were at most 323 ms late, on 8351729, for which the audit warned of too little processor time.

The earlier scripts read the records' 132,764 accepted letters and 116,815 reads. They found no double, wrong body or destination, `delivered` that was not read, `expired` that was, or final state that changed.
77 letters were read out of their first order, and 236 had no final state. For each, the sender had lost its disk, and so had as many friends as its 202 counted. The 77 had been offered again, and were in order from then.

The last two reviews' tests pass at both commits. A random search in mail's pretend network gave a sender with three friends one lost disk, and then repeats, restarts and cuts. It is not committed.

| The keyed letter goes | Seeds with a false `expired` |
|---|---|
| To another node | 78 of 3,000 with the code of 66ab0c9, and 0 of 8,000 at 7a8bc7d |
| To the node itself, which gets its own datagrams at once | 3 of 20,000 at 7a8bc7d, and 0 with the change in d84bfe6 |
| To itself in a fifth of the seeds, and the network also drops or delays a node's datagrams to itself | 4 of 12,000 at both commits, all to itself |

In the second row, a rollback went unnoticed, and the node answered its own check before the friend with the first try was back. **The third row is not fixed.** Its first try was read, but not settled when the disk was lost.
One of the four had been put right at 7a8bc7d once that friend was back, and stays `expired` at d84bfe6. Whether a real node can get there was not shown.

## The promises of the rebuilt mail

A new checker listed these from the interface (I), the design of mail (M) and the API's page (A). The sections above are of the old mail.

| Source | Promise | Played |
|---|---|---|
| I 1, M 3 | What got 202 outlives kills, and lost disks while one copy is left. A refused offer never arrives. | yes, but no loss of power |
| I 2, M 1 | A reader that keeps its cursor gets each letter once, intact and in order, and misses none that is `delivered`. So does one with no cursor, but for the limit. | four kinds of client |
| I 2, M | A failure comes within 2 s of the deadline, the cancel or the catching up. | yes |
| I 3, M 2 | `delivered` and `expired` are true, and final. `unknown` needs lost history. | yes |
| I 3 | `delivered` comes 30 s after a path, and `expired` 30 s after the destination's friends too. | yes |
| I 4 | The right peer, at most 512 hops, and no plain text at a relay or friend. | yes, on short paths |
| I 6, M 4 | With no disk lost, one friend at each end is enough, with no client, and nothing is `unknown`. | `restart`, `hub`, storms |
| I 7 | Overload is refused at the sender, and relays drop nothing. | floods, a full inbox |
| I 8, M 5 | A node that is behind gives no answer, and no timer opens it. It names the friend, and opens once that is back or given up. | `wiped`, `rolled`, `given-up`, `hand`, storms |
| M | An image with no sign harms only calls with no cursor, and only until a sign comes. The two branches are then joined. | `image`, storms |
| M 3, A | A key has one id, and is one letter while either end has a record of it. | yes |
| M | After a wipe, an id is known as long as without one. | yes, for hundreds of ids |
| I | A cancel moves the deadline to now. The outbox lists what is not settled, and why. | yes |
| M | Room comes back on a full disk, a clone stops, and format 1 is converted. | no |

## Rounds of the rebuilt mail

All are of real processes, on a machine of 32 cores that other work shared. A round was held to 8 of them. The load is the machine's average over a minute.

**A control: the old node fails.** Seed 5 on `restart`, `wiped` and `rolled`, with the programs of e73af8b and a load of 17. Besides the calls and fields that it lacks, the audit found
8 nodes that opened on a timer, 38 unread letters not listed, 12 freed ones shown, 3 out of order, 5 `unknown` with no disk lost, and 2 that never arrived.

Each seed was new and was played once. The counts are findings as the rules of that round judged them, and one letter can give several. A whole round accepted 45,400 to 46,900 letters.
Its own 8 cores were overloaded too, which is most of the load: the clients ran up to 0.8 s late.

| Seed | Node | Load | Loss | Wrong | Never | Late | Apart | Cause |
|---|---|---|---|---|---|---|---|---|
| 7301, five small networks | dc6a3be | 17–30 | 49 | 997 | 0 | 0 | 0 | All from calls and fields that the API did not have yet. |
| 7302 | before 88b87da | 47–151 | 0 | 15 | 5 | 24 | 91 | 1, 2; a slow inbox and flood |
| 7303 | 6677233 | 57–104 | 11 | 34 | 5 | 17 | 52 | 1, 2, 3. The losses are one listing from an old image, by 2. |
| 7304, `hand` | 6677233 | 37–52 | 0 | 1 | 0 | 0 | 0 | The inbox filled too slowly. |
| 7305 | dd51d2d | 40–290 | 0 | 9 | 2 | 2 | 108 | 3, 4, 5, 8; a slow inbox; a 500 on an image |
| 7306 | a6475af | 59–150 | 0 | 9 | 0 | 0 | 82 | 4 |
| 7307 | 86fa867 | 56–283 | 0 | 3 | 0 | 0 | 70 | 5; a 500 on an image |
| 7308 | 6e12ee8 | 81–225 | 0 | 0 | 0 | 1 | 92 | 9 |
| 7309 | 669b7df | 77–183 | 0 | 0 | 0 | 0 | 101 | passed |
| 7310 | a2081aa | 80–248 | 0 | 4 | 2 | 300 | 164 | 6, 7, 9, 10; a slow inbox |
| 7311 | d77489f | 71–295 | 0 | 0 | 0 | 0 | 70 | passed |
| 7312 | 372802e | 102–220 | 0 | 0 | 0 | 3 | 163 | 9, 11 |
| 7313 | e9d0d6c | 95–311 | 0 | 0 | 0 | 0 | 164 | passed |
| 7314 | 66bc8a8 | 87–172 | 0 | 2 | 1 | 1 | 70 | 8, 9 |
| 7315 | 9b85482 | 69–161 | 0 | 0 | 0 | 0 | 108 | passed |
| 7316 | b4e65c7 | 64–135 | 0 | 0 | 0 | 2 | 80 | 9 |
| 7317 | 62a41bd | 73–288 | 0 | 1 | 0 | 0 | 89 | 12 |
| 7318 | 41cee50 | 69–126 | 0 | 2 | 1 | 0 | 116 | 12 |

No round had a double, a false `expired`, or a delivered letter that a reader never got.

| | Finding | State |
|---|---|---|
| 1 | Mail offered after its destination had caught up in doubt ended as `unknown`, if either end restarted before there was a path. | Fixed for the destination's restart. For the sender's it is the design's rule, and met 0 to 22 letters a round. |
| 2 | A cursor that was ahead was ignored while a starting node answered 503. The node then opened on its old image for a moment. | fixed |
| 3 | After a fork, a repeated key took its later place, although neither letter had left. Readers with cursors got them out of order. | fixed |
| 4 | `unconfirmed` came up to 30 ms before the deadline, and earlier with each restart of the sender. | fixed |
| 5 | The outbox showed an `unconfirmed` that the outcomes never did. | fixed |
| 6 | After a plain restart, the outcomes read from the start had an `unconfirmed` that a reader at the time had not been shown. It had been shown `delivered`. | fixed |
| 7 | A sender on an image delivers a new letter, and then takes a repeat from its lost branch as new. | It cannot know. Now stated with the limit. |
| 8 | As 1, but the sender caught up from an image with no restart, so its own clock could have dated the letter. | Fixed in cbe1b41. |
| 9 | On `coast`, a few offers get 429 with no overload. Most are single large letters. | **open** |
| 10 | On `coast`, 250 refusals waited 38 s for a friend that had restarted. Letters of 64 KiB took over 40 s in the piece that was cut off, and two letters expired. | **open**, seen once and not traced |
| 11 | A letter with `copies: 1` went with its disk, 5 s after its only friend had been up for 0.5 s. | The audit counts any friend that was ever in reach as a copy. That may be too strict, and is unchanged. |
| 12 | A letter offered 0.8 or 1.5 s after its destination's start, which caught up in doubt at once, ended as `unknown` when a path came 19 or 24 s later. Neither end restarted. | **Open.** Probably the margin of 6% for two clocks' rates, which the audit does not allow. Not traced. The margin is 2% since b6d8159. |

**Rules that changed after a round had failed them.** Each needs a check by someone else.

| After | Change | Why |
|---|---|---|
| 7302 | A friend counts as a copy of an erased letter only if it was in reach before the node's own loss. | A mistake: it counted one that came back between the wipe and the give-up. |
| 7302 | Stricter: an image whose client brings a newer cursor from the start is not within the limit. | It hid finding 2. |
| 7303 | `unknown` is allowed for the rest of finding 1, and counted on its own line. | The design says that a letter's era never changes, and that no truth rests on a clock. Only a handshake before each first letter would avoid it. |
| 7303, 7305 | An inbox that fills too slowly is late, and not a wrong answer. The filling goes on, so that pushing back is still tried. | The limit of 100 s is unchanged. Side by side at a load of 40 to 80, `hand` took 45 s, and 57 s with e73af8b. |
| 7305, 7307 | A 500 for a write that meets the sign of an old image is counted with the limit. A letter whose `unknown` is outside the assumptions does not count as never arriving either. | The write is on the old branch, and may or may not be kept. |
| 7310 | Finding 7 is counted with the limit, if the repeat could arrive before the sender's friends were back. | Finding 3 still fails. |

`forked` was added for 7309. Its three findings of order were counted as outside the assumptions, since both ends had images. Reading them showed that the destination's image played no part, and a letter added for 7310 gave finding 7.
**So read what is counted apart.**

## The rounds after the last fixes

A further checker, who wrote none of the code or the audit, played three new seeds at fa019c6, one after the other and each once. No rule, limit or workload changed. **All three passed.**

| Seed | Load | Accepted | Read | Loss, wrong, never, late | Apart: the limit | Apart: two branches | Erased | `unknown` |
|---|---|---|---|---|---|---|---|---|
| 48611 | 9–70 | 46,785 | 40,566 | 0 | 36 | 87 | 277 | 220 |
| 90227 | 39–70 | 46,946 | 40,735 | 0 | 42 | 75 | 214 | 132 |
| 15773 | 35–90 | 46,509 | 39,521 | 0 | 34 | 65 | 123 | 162 |

The clients were at most 304 ms late, on 48611, for which the audit warned of too little processor time. Findings 9, 10 and 12 did not recur. The load was lower than when they were seen, so that does not show them fixed.
A margin of 2% leaves finding 12 possible in a narrower window, and the audit still allows none.

**What was counted apart** is all within the limit as `docs/promises.md` states it. Nothing was outside the assumptions. The last two rows are more than the paragraph on the limit in the design of mail names.

| Findings | What a client saw at or from a node on an image |
|---|---|
| 82 | With no cursor: 404, `pending` or `unconfirmed` for a delivered letter, an outbox or inbox that lacks a letter, or acknowledged mail again. |
| 30 | Letters out of order: mail to oneself, or a key repeated on the old disk. The latter reaches other nodes' readers, with cursors too. |
| 227 | Early failures and `unknown`. 55 letters never arrived although a path came, among them some with a deadline of 7 days, and some with `copies: 3`. |

**What the judge excused.** A separate script read the records with no excuses. It found no second id for a key, no wrong destination, no `expired` that was read, and no `unknown` unless an end had lost its disk. It found these:

| Letters | Cause |
|---|---|
| 90227, `given-up`, 57, 89, 113 and 129: read twice under a cursor, and `delivered` twice | The node wrote to itself with one friend in reach, was wiped, and gave that friend up. The client then repeated the keys. No record was left, so this is erased mail. The verdict has no line for it. |
| 15773, `ring`, 856: `delivered`, and never read | Its destination was wiped as its only friend was rolled back, before any client ran there. Every copy was erased. |
| 15773, `ring`: 1,912 never settled | A wiped node gave up the next one on the tail, which cut seven nodes off for good from 42 s. So that ring tested less than the others. |
| 109 in `given-up` never settled | One end was a leaf that its only friend had given up. |

The other letters with no final state were all from senders that had lost their disks. 513 of the 514 `unknown` letters were never read. Two were offered after their destination had caught up, by a sender that then restarted.

**Does the list cover the promises?** Each of the interface's eight has checks, and each row of `docs/promises.md`. The largest gaps are loss of power, on which promise 1 rests, a full disk, clocks, paths near 512 links,
very lossy links, and that a change re-solves only what it affects. These were missing from the list of what is not exercised:

- The interface's `network revoke`, `network enroll --replace` and `announce`. The program has none of them at this commit.
- A friend that has dropped a node now tells it so. The judge still excuses that node's waits for good.
- Clocks that differ in rate, a forged sender, `network list`, and which cause `waiting_for` gives.

## The rounds after the fix for an unstored lapse

A further checker, who wrote none of the code or the audit, read 4bed4e2 and played three new seeds there, one after the other and each once. No rule, limit or workload changed. **All three failed, on finding 9.**

| Seed | Load | Clients late, at most | Accepted | Read | Loss, wrong, never | Late | Apart: the limit | Apart: two branches | Erased | `unknown` |
|---|---|---|---|---|---|---|---|---|---|---|
| 62819 | 18–196 | 281 ms | 45,824 | 39,746 | 0 | 6 | 22 | 53 | 165 | 109 |
| 27457 | 41–128 | 529 ms | 46,178 | 39,725 | 0 | 2 | 36 | 61 | 29 | 98 |
| 83003 | 46–120 | 155 ms | 46,025 | 40,514 | 0 | 4 | 33 | 68 | 140 | 158 |

All 12 findings are 429s on `coast`, between 23 and 68 s. Its flood runs from 10 to 60 s, and its large cut from 14 to 58 s.

| Letters | Refused by | What the record shows |
|---|---|---|
| 62819: 19438. 27457: 35311, 40958. 83003: 6955, 7936. | `flow.Path.Refuse` | Bodies of 10 to 64 KiB. One or two letters of under 500 bytes to that name were unread, or read within the last second. One that waits is enough to end the exemption of a first letter. |
| 62819: 6362, 6767, 7458, 9166, 9834. 83003: 8778, 10614. | `flow.Turns.Refuse` | Bodies of 70 to 405 bytes. The path could be good: n119's letters to n78 just before and between its three refusals were read within 0.1 s. Its mail to n64 waited until the cut ended. |

The record does not hold the rates that the senders had measured, so why they were so low was not traced. The fix changes only what `/v1/sent` and `/v1/outbox` read, and no code that admits an offer has changed since fa019c6.
So the three passes there did not show finding 9 gone. The load was higher this time, but 83003 failed with no warning of too little processor time.

**The fix,** by reading, adds no way to lose or repeat a letter or to give a false reason. Its seed in the search passes. The audit has no failing disk, so these rounds do not try that case. It has two costs:

- While the disk fails every write, an overdue letter gets 503 `catching_up`, and not `failed` within 2 s. So does each page of `/v1/outbox` that has it. `docs/lab.md` allows that, and `docs/promises.md` and `docs/api.md` do not mention it.
- A letter of an earlier boot now waits for a sync before it is `unconfirmed`, as others did already. Until then it is `pending`, or gets 503 if it was overdue when the node opened.

**What the judge excused.** The earlier script found no second id for a key, no wrong destination, no `expired` or `unknown` that was read, no `delivered` that was not, and no `unknown` unless an end had lost its disk. It found these:

| Letters | Cause |
|---|---|
| 62819, `hubs`, 5067, 5378, 5646, 5667, 5675 and 5678: read twice | A leaf that was cut off wrote to itself with `copies: 1`, and was rolled back. The client then repeated the keys. |
| 62819, `ring`: 509 never settled | A give-up cut two nodes off for good from 42 s. 478 were across that cut. 31 were to the friend that was given up, never arrived, and stayed `unconfirmed`. |

The other letters with no final state were from senders that had lost their disks, or had a leaf at one end that its only friend had given up.

## The rounds after the fix for a slow second copy

A further checker, who wrote none of the code or the audit, read bdd83be and played three new seeds there, one after the other and each once. No rule, limit or workload changed. **Two failed, and 54867 passed.** Finding 9 did not recur, but nothing has fixed it.

| Seed | Load | Clients late, at most | Accepted | Loss | Wrong | Never | Late | Apart: the limit | Apart: two branches | Apart: outside the assumptions |
|---|---|---|---|---|---|---|---|---|---|---|
| 36541 | 11–56 | 319 ms | 46,183 | 0 | 1 | 0 | 0 | 24 | 72 | 2 |
| 71129 | 31–117 | 354 ms | 47,194 | 0 | 1 | 0 | 0 | 31 | 70 | 0 |
| 54867 | 21–62 | 231 ms | 46,369 | 0 | 0 | 0 | 0 | 35 | 72 | 0 |

| Letter | What the record shows | Probable cause, by reading |
|---|---|---|
| 36541, `grid`, 2719: `unknown` at 63.2 s | n22 was wiped as its friend n23 was rolled back, and had caught up in doubt by 26.4 s. n45 was cut off from it, offered the letter at 27.3 s, cancelled it at once, and never restarted. n22 was off from 40.0 to 59.5 s. | `Log.Age` counts only running time, so the era seemed about 18 s old and the letter 36 s. So finding 1 is not wholly fixed for the destination's restart. `docs/promises.md` allows it only for the sender's. |
| 71129, `ring`, 4711: `unconfirmed` at 58.93 s | n33 took it at 55.90 s with `copies: 2` and a deadline of 3 s. n33 was then rolled back and its friend n34 wiped, but their link had been cut since 14 s. The key was repeated at 57.8 s. | The copy was at n32, and the node kept the first deadline. The judge counts any friend's loss towards erasure, and timed the letter from the repeat. |

The earlier script, which allows no excuses, found no double, no second id for a key, no wrong destination, no `expired` that was read, and no `delivered` that was not.

**The fix,** by reading, adds no way to lose, repeat or reorder a letter, or to give a false reason. It only gives a batch that one friend already holds to one more, and a copy still counts only once it is synced. Neither cause above is in its code.

- It spends bytes and a friend's room just when a link is slow. That could add to late answers and to finding 9. It was not measured.
- `hurry` does not set `stirred`. If its timer alone wakes the log, `talk` returns early, and the extra copy waits for the next frame or timer. It may then miss the 2 s, as it did before the fix. This was not tried.
- The audit has no link that loses much, so these rounds do not show that the fix works.
