# The seconds after a blackout, a restart and a heal

Figures are from the simulator, one run of each seed, unless they say otherwise. A hurricane has 1,280 nodes and lasts 90 s.

## The problem

A hurricane's worst 10 s had a p99 of 1.5 to 3.1 s. Every packet of four of them was logged, and each letter over 800 ms was put down to its longest step. These are 230 of about 31,000.

| Cause | Letters | Mean, s | What happened |
|---|---|---|---|
| The question or the body found no way | 56 | 2.7 | It waited at an anchor that the destination's field no longer reached. The destination took 3 to 7 s to find new anchors, and senders kept the old ones until a timeout, minutes later too. |
| The answer found no way back | 31 | 3.0 | The same, for the sender's field. |
| The look-up or its answer was stranded | 30 | 2.5 | The same, or its landmark had died. |
| The look-up was repeated or late | 29 | 1.1 | The first repeat came after 0.6 s. At a heal, nobody told the asker. |
| An end had just started | 62 | 1.4 | Its mail was closed until all its friends had answered, or for 2 s. |
| Other | 22 | | |

Another 44 met a dead link and took a detour, which is a matter for [the links](links.md).

Widening waits for still voltages, and goes in small steps, because a field that is too wide is heard by many and once collapsed a large run. So none of that was made quicker. Everything below costs a packet along one path.

## The blackout

Four hurricanes, to 32 s, 11,605 letters, with alarms, scouts and riders in place. Each row leaves one thing out.

| | p99, ms | Mean of the slowest 2% | Over 1 s | Over 2 s | Packets, millions |
|---|---|---|---|---|---|
| All | 518 | 644 | 17 | 3 | 4.57 |
| No tethers | 548 | 825 | 38 | 13 | 4.48 |
| No hedged look-ups | 533 | 699 | 24 | 7 | 4.57 |
| No footprints | 528 | 683 | 24 | 7 | 4.58 |
| No forwarding by old anchors | 510 | 672 | 17 | 8 | 4.57 |

Take 30 ms of the mean as noise. With 600 nodes at load 40, p99 was 526 ms with all four and 527 with none.

- **Footprints** are used once, and only by signals. So they need no bit on the wire and cannot form a circle, and bodies are still split by current.
- **Tethers** were first taken up wherever a packet met one. An old one that crossed the way to the anchor then led packets into the dark, three times over. They now begin only at an anchor, and a packet that finds one broken goes on to the next anchor.
- **Readdressing from the book** was the first idea. Lines have no age, so two anchors that both still list a node would pass its mail to and fro. The node's own word has an order, and needs no book.
- **Hedges** at first waited for calm processors and links. A friend that has just died looks like a stall, so they were off just when needed. A ration bounds them instead. A first look-up now asks to hear of an absence, or every absent name would be asked for three times.
- **Dropped, with no gain that could be measured:** a sender with no route hurrying the repair of the anchors' fields, and tethers from every node that restarts.

## The restart

About half of the slow letters had an end with a cut link, whose friend was alive. That friend is now asked through the mesh, if no more than two are missing. The other half waited for a friend that had yet to boot, or was beyond the split.
That wait guards against an old image, so it was left. It keeps the p99 of those 10 s at 0.8 to 1.3 s, where it was 1.2 to 1.4.

A new letter for a silent name waited for the back-off of the earlier ones, up to 4 s. It now has one question go at once.

## The heal

Acting on the event made it **worse**. With every waiting asker told as soon as a page was back in reach, the p99 of those 10 s rose from 888 to 1,151 ms on one seed. Links redial every 2 s, so the first that is back is mostly a radio, and it got all the mail of 30 s at once.

So a node that sees landmarks return dials its dead links at once. Look-ups that a client is waiting for ask again at once. Mail that has waited over 3 s starts 0.5 to 2 s later, except in a small network.

| Four splits of 30 s, with the prompt dials | p99 of the 4 s from the heal, ms | Over 1 s | Slowest resume, s | Packets, millions |
|---|---|---|---|---|
| Old mail at once | 1,101, 767, 1,211, 840 | 19 | 9.1 | 3.03 |
| Old mail yields | 534, 643, 1,016, 806 | 7 | 4.1 | 2.97 |

The old mail's worst case gains too. It used to ask just before its landmark had heard of the heal, and then waited 8 s.

## Together

One program, with these changes switched off and on. The two seeds of 1,280 were not used before. The runs of 4,000 model 40 nodes to a core, and the one with the changes is of a slightly later commit.

| Hurricane | p99, ms | That of the worst 10 s | Letters over 2 s | Packets, millions |
|---|---|---|---|---|
| 1,280 | 685 to 475 | 2,738 to 1,591 (heal) | 31 to 5 | 2.17 to 2.20 |
| 1,280 | 466 to 423 | 2,933 to 1,280 (restart) | 14 to 2 | 2.22 to 2.32 |
| 4,000 | 2,030 to 648 | 4,890 to 1,297 (blackout) | 225 to 18 | 8.51 to 8.14 |

At 4,000, a calm 10 s has a p99 of 460 to 490 ms, against 340 to 400 at 1,280. Of the 219 letters above the run's p99, 119 are from the blackout, 57 from the restart and 36 from the heal.
Nearly all were offered within 4 s of the event's start, and the blackout and the restart themselves last 2 s.

On real processes, a hurricane of 200 broke no promise, also with half of them on 891f273.

## What is left

- The start's 2 s, as above.
- One of the two new seeds still had 25 letters over 650 ms in the 2 s from its heal. They were not traced.
- Where a cut has one link, letters wait for its next dial: a second on average.
- The answer to a rider has no footprints, since the question went by a landmark. If it meets a dead link, the ordinary question's answer comes 200 ms late.
- A look-up takes 30 ms at a landmark, and 77 at p99. The node itself takes 50 and 118, but with a rider that is the question too. So nothing was done about the median.
