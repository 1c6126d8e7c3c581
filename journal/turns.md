# A heal on short processors

Figures are single runs in the simulator, unless they are called real.

## The problem

In the [real hurricane of 40,000](real-hurricanes.md), 7,900 of the 14,000 letters that took over a second were offered in the 8 s after the heal. The busiest link was a quarter used. The processors were full,
first with the new fields and then with 65,000 letters that had waited. Each hundred of those made five to eight fresh ones late, and more the faster they came.

## The model

3,000 nodes in towns of about 120, with `--nodes-per-core 40 --strain 5`. The cores are then a quarter busy in a calm and 80% at a heal, as the real ones were. Letters were added so that the backlog is that of a
split of 105 s, and their waits were scaled to match. The simulator charges nothing for the packets inside a datagram, so it cleared nearly four times the backlog in about the same time.
These runs therefore charged 8 µs for each packet relayed and 15 for each that arrived, 40 for a turn, 55 for a send and 0.3 for an advert. That is not in the lab.

## Turns

Old mail already waited 0.5 to 2 s. But only one of three ways of learning of a route made it wait: the answer to a look-up, and the outbox's own timer, did not.

| Fresh letters over 1 s, in the 10 s after a hurricane's heal | | Slowest resume, s |
|---|---|---|
| Before, with the lab's own costs | 300 | 10 |
| A sender that has lag as its route returns waits a random share of the outage | 217 | 21 |
| The same, but only while its lag lasts | 221 | 17 |
| Before, with the costs above; two seeds | 377, 336 | 9, 9 |
| **Turns** | **186, 156** | 18, 18 |

A sender's lag says little of the towns that its mail will cross, so feedback from it gained nothing. What a node does know is how many landmarks came back. If a share p was on its side, the mail that
the cut held up goes with p(1-p), on both sides. So a letter waits 2 s, and 2/3 p(1-p) of what it has waited already. Any cut then drains at about the pace of the network's usual mail, and a small town's at once.
The wait is in the outbox, which every route passes, and which knows what is urgent, large or nearly due.

**The price** is that old mail is up to 20 s later, out of its 30. So that takes lag, seen at any time since the heal. A link's queue can pass for lag: with idle processors the median old letter came after 2 s, and the last after 10 to 13.

- The first version let one heal rule for 20 s. A restart 15 s before the split's end then left its backlog no turns at all (330 and 293 late).
- Turns that do not fit begin again. Folding them back from the end (5e93079) doubled the pace where there is least slack, and is withdrawn.
- Look-ups take turns too, of up to 8 s. Alone that is within the noise: 92 and 86 late became 74 and 104.

## Leaps

With the backlog out of the way, adverts still filled the cores for 2.5 s. The fronts of all 44 landmarks took 12 quick batches a node. About 70 more followed, with an advert or two in each.
One packet that waits marks a field as wanted, the mark travels with its adverts, and every better way is then told at once to everyone. A cut's links return one by one, the radios first, so there are many.

These runs have a split and its heal alone. They have too little mail to show what no leaps cost: see [the first links back](first-links-back.md).

| Two seeds | Letters over 1 s | Packets a node in 8 s |
|---|---|---|
| Short processors: leaps | 74, 104 | 221, 229 |
| None for landmarks | 36, 58 | 153, 168 |
| **None for 4 s after lag**, with [rides](rides.md) too; the second seed | 59 | 160 |
| Idle processors: leaps | 25, 5 | 404, 409 |
| None | 42, 30 | 262, 273 |
| None, and long turns | 29, 5 | 210, 210 |
| Leaps, and long turns | 23, 4 | 372, 350 |

Without leaps, a backlog that leaves within 2 s all takes the first links. No leaps and long turns for everyone would be simpler, and halve the packets, but the median old letter then takes 5.6 s and not 2.

## Together

Two new seeds of a split of 70 s, with the lab's own costs and no scaling. The later commit also has the other work on adverts, names and mail.

| The 8 s from the heal | p50, ms | p99 | Over 2 s | Slowest resume, s |
|---|---|---|---|---|
| 340f36c | 372, 383 | 2,442, 2,643 | 41, 52 | 5, 5 |
| c37e53b | 207, 212 | 1,572, 1,641 | 5, 4 | 14, 14 |

## The restart: nothing gained

900 of 3,000 nodes start within 2 s, and a start costs 65 ms. 581 letters took over a second.

| Tried, under lag | Letters over 1 s |
|---|---|
| No leaps for landmarks | 579 |
| None for any field | 569 |
| Landmarks' fronts are never urgent | 606 |
| No front is, and no leaps | 614 |

In its first 6 s such a node sends about 180 packets: 66 to open links, 51 to greet keepers, and only 16 of adverts. The least for the first two is about 40 and 36 (reasoned).
A real start takes about 70 ms in 4 s, and its profile is flat. So perhaps a tenth could be won. With five cores at half speed, the model drains for 17 s as the slowest real machine did, and shows no loop that feeds itself.

A start still waits 2 s for friends that are dark. A shorter wait would let an old image open in more cases, so it was left.

## The blackout: nothing gained

With idle processors, 80 letters of two hurricanes took over a second.

| What they waited for | Letters | Floor |
|---|---|---|
| An end that had just started | 28 | Its friends' start, or 2 s |
| The cut's first link, the fronts, and long first paths | 24 | About 0.4 s more than in a calm (reasoned) |
| A field that counted down; they slipped 8 times or more | 14 | The time to find the dead links |
| Dead links, one after another, or a field's rim | 14 | The same |

A town that loses its way out counts down toward the next, which may be dead too. Letters circle meanwhile, for 1 to 2.5 s. **Under lag that takes 3 to 7 s,** with or without leaps.
If the coast splits by then, they wait for the heal: in three of five starved hurricanes of only 50 s, the blackout's p99 was over 20 s.

| Mean of the slowest 2% of two blackouts, ms | |
|---|---|
| Before | 1,551, 1,539 |
| A scout at every fourth slip | 1,473, 1,364 |
| At every second | 1,434, 1,461 |
| At every fourth, and urgent batches every 25 ms and not 100 | 1,277, 1,235 |

That looked like a gain, and was none. On 20 new hurricanes of 2,500, the last row took the mean p99 from 555 to 553, and that of the blackout's 10 s from 940 to 957, for 3% more packets. It is not built.

## Three suspected regressions

- **A storm's slowest resume.** In the two that were traced (3.4 and 3.8 s), old mail waited up to 2 s, and then took a round trip more, since it relied on a draft that the cut had lost. A timeout now gives up the drafts.
  Storms of 2,500 still take 3 to 6 s. Real ones were not run again.
- **A line of 400** settles in 84 to 87 s on four seeds, and in 75 to 90 at 891f273. It elects 120 landmarks and retires 40 of them after 40 s, in both versions. The shorter packets of far landmarks were suspected, but with full ones it takes 86 to 91. The cause is not known.
- **Small serial networks** start no slower than at 891f273: 11.8 s for three nodes at 38 kbit/s. A new field does not cross one such link, so mail waits for an election.
