# Senders know before they accept

All figures are from the simulator, one run each. Routing and links changed between the tables, so compare only within one.
A single seed moves by tens of violations with any change of timing. The rules are in [docs/design.md](../docs/design.md#overload).

## The problem

A sender judged a path by what it had measured itself, so its first letter to each name was always accepted. A crowd could put minutes of mail in front of a thin bridge
before anybody had a sign of it. And a sender guessed which of its names shared a jam by asking landmarks whom they anchored.

## The design

| Question | Chosen | Why not the other |
|---|---|---|
| How does a sender hear? | With the voltages | A field in each packet comes back a round trip too late for a first letter. Notices carry it as well, for a link beyond the name's anchors. |
| How does a link know its work? | Each body stands for its share of what waits at home | If each declared its flow's whole backlog, two bridges would each count all of it. |
| Which anchor's limit? | The strongest one's | The tightest of all three failed 13 flood seeds of 48 against 16, but with 759 violations against 740, and it refuses near mail. |
| Turns | They stay | The prototype failed without them. The signal now says who needs one, so the jam and the roll of near names are gone. |

## What each step gained

| 48 floods at 100 nodes, with no weather | Violations | Seeds that fail |
|---|---|---|
| Before | 3,170 | 29 |
| Allowances, and a smaller window on a loaded way | 885 | 16 |
| Light senders pass | 864 | 17 |
| A name that is being looked up is taken to be as tight as any, and a meter begins with no credit | 740 | 16 |
| A light sender may have 2,700 bytes, and not 904 | 835 | 15 |
| Unless light mail alone fills the link; backlogs get a lane | 707 | 15 |

About 600 of each are seeds 115 and 121, where a name takes mail only as fast as its two keepers can copy it. The checker counts only its links.

| Change | Evidence |
|---|---|
| A link is loaded at 8 s of work, and not 12 | 219 violations went to 169 on 24 floods with weather. |
| Light mail is refused only at 20 s | At 8 s, three seeds with no flood had over 1% of their letters refused. |
| Old mail gives way, and names on clear ways pass the line | 137 went to 89 on 15 floods. Stranded mail had held every turn for minutes. |
| A first load at 1 s of work | Behind two bridges, names on the one that was not yet loaded took no turns. Bystanders' p99 in a town's flood was up to 3.3 s, and then up to 263 ms, on five seeds. |
| A packet's own airtime is no queue, and a loaded way's window is a datagram at least | 64 KiB over four links of 10 kbit/s took 191 s, and then 91. |
| The gate closes at 8,192 bodies, and not 2,048 | Small bodies had closed it before a bridge of 206 kbit/s, which stopped mail in both directions. Survey 42048 went from 98 violations to 26, and to none once the last load counted all fresh mail. |
| Cancels also go as signals | Survey 42000 had 66 letters that settled late, and then 4. The gate changed in the same run. |
| A body that goes aside tries each branch in turn | 14 of 360 cases failed with random choices, and none now. |

On the 24 seeds of the first study, at 300 nodes, 13 failed in the release and 4 after this work and that on links, fields and names. The checker's rule for backlogs changed in between.

The floods of `internal/lab/flood`, on coasts of 200 nodes that were not used while tuning. All that was accepted arrived, and no light sender was refused.

| | Seeds with no violation | The light sender's p99, ms | Bystanders' p99, ms |
|---|---|---|---|
| A town floods its bridges | 19 of 20; seed 45 has one | 195 to 3,009 | 160 to 301 |
| Everyone floods one shelter | 9 of 10; seed 39 has 103, which were not traced | 212 to 383 | 199 to 283 |

Two shelters that each wrote to all of 2,000 names, within 0.5 s and 4 s, had no refusal. On the survey's bridges that were at least half used with no flood, bodies
with their headers and repeats went from 39% of the bytes to 51%. First copies alone were not counted.

## Wrong guesses

- **A sender's memory of a refusal is needless once links know light mail.** Without it, seed 10 went from no violation to 17.
- **Prices cannot move traffic between thin bridges, whose cables are already at their longest.** That is true: in seed 90 one bridge is full for minutes while its twin idles. But a shorter cable
  gave 363 violations on 15 floods, and room for the price 239, against 187.
- **One lane for all heavy flows is fairer than a lane for a busy name.** The longest wait in a test fell from 31 s to 26 on one commit, and was 32 on the next. It was not kept.
- **The limit at which bodies are dropped need not grow with the gate.** A full ring then dropped 830. It is eight times the gate again.
- **A cancel that goes as a signal need not be a flight as well.** It then never timed out, so a name that had moved was never looked up again.
- **Every sender should hear that its body was given up.** A starved hurricane then had 50,000 packets of notices. Only a sender that would wait long is told.

The way round at a field's rim was deleted. The tests of backlogs pass without it.

## What is left

[late-on-thin-cuts.md](late-on-thin-cuts.md) has later traces of most of these.

- Of 30 new seeds at 300 nodes, 4 have violations: 61001 (630), 61002 (20), 61012 (4) and 61019 (15). Only the first was traced. Its backlog of a flood in an outage crosses
  a web of thin bridges, few of which are full, more slowly than a perfect queue would.
- Large first letters that many senders offer within one second are all accepted. They then share the link equally, so none may finish for minutes (seed 62 at 100 nodes).
- A leaf on a thin link sends each body twice, once to its keeper (seed 9026 at 300 nodes).
- When a town's only bridge gets a price, its leaves keep their old voltages for a while, and a letter can wander among them until it is given up.
- The audit's `coast` (seed 7101, real processes that were short of processor time) had six refusals with no overload. The two that it showed were by the rule for one name.
