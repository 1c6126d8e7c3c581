# A hamlet behind one slow radio

## The problem

A hamlet loses its fibre and keeps a radio of 5 kbit/s, with 30 texts a minute each way. At 4,000 simulated nodes, p99 was 100 s and 1,199 letters were late. Control traffic took 34% of the radio: the landmarks' news 22%, look-ups 10% and adverts 5% in an earlier run.
All of that grows with the coast. At 40,000 nodes, one pass of the landmarks' fields would take 6 s of the radio, and one book 80 minutes (reasoned).

[The manual](../docs/design.md#stubs-behind-very-thin-links) describes what was built. All figures are simulated unless marked.

## The prototype

A study tried four switches on 0c78beb7, with no groups, older nodes or large towns: `ask` for names singly, `short` parcels, `gate` (both ends of a radio are always landmarks) and one `default` field.

| 500 nodes, three seeds | p99, s | After a minute | Control: first minute; later, % | Late |
|---|---|---|---|---|
| None | 17 to 31 | 3 to 15 | 23 to 31; 3 to 13 | 38 |
| `short` | 11 to 25 | 3 to 11 | 23 to 31; 2 to 17 | 2 |
| `ask` | 10 to 28 | 3 to 4 | 12 to 15; 1.5 | 12 |
| Both, and `gate` | 6 to 19 | 3 to 4 | 11 to 14; 1.5 | 0 |
| All four | 7 to 14 | 3 to 4 | 5 to 6; 1.6 | 0 |
| 4,000 nodes, one seed: none | 75 | 47 | 34; 34 | 990 |
| `ask`, `short` | 49 | 30 | 25; 7 | 684 |
| All four | 15 | 4 | 8; 2.6 | 4 |

In that study, shorter timeouts for mail gained nothing, and gates that were elected before the other landmarks multiplied all control traffic by up to six.

## Choices

**No standing gates.** Before the cut, neither end of a radio can tell which is the hamlet's. The prototype made both landmarks, which is about 540 more at 40,000 nodes in all weathers, and their random ranks would spoil the estimate that sets the directory's groups.
Here the exits are landmarks that exist anyway. The inner gate serves only after the cut, and only if its hamlet has no landmark. Former anchors forward by the stub's page. The price is a few seconds at the cut, and a new landmark's empty book.

**A stub's landmark is still heard everywhere.** That is one for each cut-off hamlet that had none: about 215 at 40,000 nodes if all 270 are cut off (reasoned). The sixth version elects at least as many after such a cut.
To keep that field regional, an exit would have to list the hamlet's names on its own page and forward their mail, and every address would have to name that exit. That was [built later](regional-fields.md).

**The heavier side is the world.** The lowest rank cannot be the root, since it lies in a hamlet one time in five. A weight is the bit length of a side's count of landmarks, and then its lowest ID, so two gates agree exactly if they are on one side.

**Older nodes.** A mark that spreads from each old node through the whole network would let one straggler undo every stub, and would count to infinity when that one left. A flag that climbs the exit's own field has neither fault.

## Figures

`radio hamlets --seconds 150`, with `--load 0.1` at 4,000 nodes and 0.05 at 500. None of these seeds was tuned to.

| | p99, s | After a minute | Control: first minute; later, % | Late | Mail with no radio: p99, ms |
|---|---|---|---|---|---|
| 4,000 nodes, before (seed 1) | 100 | 40 | 36; 34 | 1,199 | 500 |
| 4,000 nodes | 13.1 | 5.1 | 3.1; 2.5 | 0 | 447 |
| A town behind two radios, 1,000 nodes, load 0.02 | 6.4 | 4.1 | 3.5; 1.5 | 0 | 360 |
| Radios in series, 500 nodes | 11.1 | 7.3 | 5.9; 3.8 | 0 | 330 |
| Four groups, 500 nodes, two seeds | 10 and 12 | 4.9 and 5.0 | 4; 4 | 0 | 397 |
| Half duplex, `--ideal`, 500 nodes | 34 | 34 | 2.9; 3.3 | 6 | 398 |
| Half duplex, 500 nodes | 133, and 120 of 530 refused | 102 | 4.6; 2.9 | 314 | 289 |
| 250 **real processes**, 12 texts a minute | 9.1 | 3.3 | 2.9; 1.2 | 0 | 254 |
| The same, with 45 on 0c78beb7: some in one hamlet, and some on the mainland | 13.2 | 7.7 | 21; 11 | 0 | 243 |

Mail itself fills the half-duplex radio. One run of 1,000 nodes with four groups had 7 late or refused letters, in a hamlet that stayed overloaded after the cut. 40,000 nodes were not simulated.
A storm and a hurricane of 300 nodes with no thin link gave the same reports, byte for byte, before and after.

Each row below leaves out one part. They pool six seeds of 500 nodes and 90 s, with 1,527 texts that crossed. A second of p99 is noise.

| Without | p99, s | Over 15 s | Late or refused |
|---|---|---|---|
| Nothing | 13.1 | 9 | 0 |
| Everything | 30.2 | 221 | 48 |
| Short parcels | 17.8 | 25 | 0 |
| A fresh allowance for the first offer across a gate | 16.1 | 20 | 9 |
| Answers from the book of before the cut | 15.7 | 27 | 0 |
| The queue's moving clock | 14.2 | 14 | 0 |
| Forwarding by former anchors | 14.0 | 11 | 0 |
| Dropping repeats at the gate | 12.7 | 6 | 0 |
| Dropping hellos and tethers at the gate | 12.6 | 6 | 0 |

The last two gain nothing here. Dropping repeats gave 13.8 s against 16.8 on other seeds, before the later fixes. Both should go unless they help a half-duplex radio, which was not measured.
Hamlets in so small a network mostly have landmarks already, so forwarding matters less than it would at 40,000 nodes (reasoned).

## What failed, and wrong guesses

- **The first version was no better than none** (p99 30 s against 23). A home's look-up turned from one of the hamlet's landmarks to the next, each asked across, and each repeated after a second. Look-ups took 13 kB of the first minute.
- **Having the exit introduce the sender** was to save a first letter one round trip. It changed no figure in any run, so it seems never to have been used, and was removed. It is in the commit "Keep a coast's fields and directory off a hamlet's radio".
- **A default route for any landmark's ID** flushed every stranded hello and tether across the radio, and they queued for 25 s. Only an address with anchors now follows an exit.
- **An exit's field came back 3 to 4 s after the last echo,** since it needed a new epoch from a network that took its landmarks to be dying. The first offer across a gate now renews the allowance by itself.
- **Dropping repeats at the gate made one letter a minute late.** The check that goes with a repeat got through, so the sender took the gate for a relay that swallows bodies, and went round it for ever. The two now share one fate.
- **Telling a sender that its way is thin did harm.** Its timeout then grows to 10 to 18 s, which is what any loss during the cut costs it. Capping that at 3 s was worse still: p99 19 s against 17, since the repeats fill the radio.
- **A spare radio can be the shorter way** to an exit. It then drew that field, no friend showed the gate another way, and half a connected network took itself for a stub. Such offers now stay out of the circuit.
- **If only one end knew the link's rate,** the two sides could open and close in turn. The light side now goes on labelling its exits.
- **A chain of 17 small towns on thin bridges got worse** (survey seed 1 with hamlets, 300 nodes: p99 55 to 70 s against 42), as look-ups crossed many bridges to the heaviest town. A side of comparable size is now told everything: 32 s.
- **A body waited 30 s at a gate while later ones passed.** In fair queueing the clock moves only when a sender has its second turn, and at a gate nearly every sender is new.
- **Short parcels on every thin link** broke the test that pieces of failed letters stop crossing, in a small network. They are now short only at a stub's gate.

## A hamlet that comes back with no fibre

A hurricane of 3,000 nodes had 13 or 14 late letters, and in one run some were still pending at the end. All were to or from one hamlet of 36 homes, which lost its power, then its fibre, and restarted behind a radio of 3 kbit/s.

The wrong guess was that its senders never heard of a name's return. They asked, and the exits answered at once. The answers then waited 70 s at the outer gate. The radio looked 60% busy, since that is a mean over the whole run.

**Seeks filled the way in.** A landmark that is asked for an unlisted name seeks it on a page that its book lacks. The page of the hamlet's new landmark was such a page in every book, and a split had just made half of the coast's names unlisted.
About 490 seeks went there in ten seconds. Each landmark has its own turn at the gate, so an exit got one among dozens. No page across a gate is drawn now. A name that is on one is found when the page arrives, since its askers are remembered.

In a network of 225 nodes with mail for 450 missing names, look-ups took 25 to 74% of the way in for the first 15 s, on six seeds. They now take under 3%.

**The hamlet then elected seven landmarks:** the gate and each of its friends. With no landmark in reach they had all been waiting for a turn of about 8 s. The exits came after 5 s, and a stub's turns take about 4 s, so all were over at once.
Each landmark then fetched its own copy of every record. Turns now begin afresh when a stub forms. A hamlet of 16 homes elected three or four in five seeds of six, and now elects one. A gate that is too thin to serve costs its hamlet those 4 s (reasoned).

**Each record still crossed two or three times.** The stub's landmark cannot see the queue on the way in. It asked one exit after another while the first answer waited, and 37 records crossed for 15 names.
The outer gate now queues one answer about a name. With 42 names and a full radio, 45 to 67 records cross where 97 to 136 did, on six seeds. The rest are most likely asked for just before the first arrives.

| The hurricane, one seed | Late letters | Longest wait after a path was up, s | Crossing p99, s | Control on all radios after the first minute, % |
|---|---|---|---|---|
| Before | 13 | 84 | 75 | 4.9 |
| No seeks across a gate | 9 | 43 | 75 | 4.9 |
| And fresh turns | 7 | 56 | 56 | 3.7 |
| And one answer in the queue | 7 | 39 | 39 | 3.8 |

The seven that are left are all that hamlet's, and take 31 to 39 s where 30 are promised. Mail from 36 s of darkness and from the healed split crosses at once, and a first letter needs a record, a question and a body in turn.
Before the last change, an answer waited 20 to 30 s at the outer gate. The queue was not traced again after it.
