# What absent names cost a radio

## The problem

Mail for names that were off [filled a hamlet's radio](bugs/f170-absent-names-filled-a-radio.md) for good. In a hurricane the same causes were a steady tax: control traffic took 9.4% of the radios among 40,000 real processes, where 3% was wanted.
A log of every packet on the radios of a simulated hurricane showed tries of absent names, look-ups repeated every 2 s, polls every 6 s, and calls of drowned friends.

## The design

- **One landmark asks, once.** A stub's nodes all begin with the same landmark. An absent name is left to polls.
- **A ration** of a twenty-fifth of the link pays for questions, and one that finds its name is refunded. A name that it has no room for is taken for absent, and polled first. Askers that wait for few names have a reserve.
- **One pool of polls** takes those of all the stub's nodes, in another twenty-fifth. A poll stands at its holder, so one in 20 s does what one in 6 s did not. [A name's first poll](bugs/a-hamlets-long-list-took-minutes.md) has a ration of its own.
- **Senders** leave a silent name alone while it is absent beyond a gate. A call of a lost friend even waits for the look-up.
- **The outer gate** looks up a home that leaves three packets unanswered, and drops its packets while it is absent. That covers older senders, and those that cannot tell that the way is thin.

## Figures

| Real processes, one run each | Before | After |
|---|---|---|
| Texts 100 s after an alert to 1,500 absent names | 36 s, and one never | 1.3 to 2.9 s |
| The same with three senders of 800 | Up to 179 s, by the tester | 1.3 to 2.1 s |
| Texts beside 360 for dark homes | All refused | 1.0 to 2.1 s |
| Control on the radios among 40,000, after the first minute, with all other changes of 0.8 | 9.4% | 4.9% |

In the simulator, 2,400 absent names take 5 to 6% of the way out and 3 to 4% of the way in, with the idle link's own pings.
Without the senders' rule alone, two seeds of the hurricane of 1,500 spent 1,341 and 965 bytes a crossing, against 1,263 and 899. Control took 5.5 and 4.5%, against 5.0 and 4.1.

**The target of 3% is missed.** These shares of the radios' rate remain in three such hurricanes:

| Cause | % | What stands in the way |
|---|---|---|
| Keepers' sessions and marks | 1.1 | A mark a minute is what exposes an old image, and a restart greets each friend. |
| Dials and credentials | 0.7 | Mostly to gates that have no power, when the radio has nothing else to do. |
| Adverts | 0.6 | Changes of load and of exits |
| Pings and their answers | 0.6 | One in 4 s finds a dead radio in time. |
| Polls, pages and news | 0.5 | |

A radio of 3 kbit/s pays the same bytes as one of 10. Among 40,000, a quarter of the radios were at 3% or under, and half under 4.3.

## Costs

- A node that waits for hundreds of absent names needs 5 to 10 s for a text to a new name.
- A name that is up and wrongly unlisted gets mail across a gate only from a sender's one try in two minutes. A stale page once cost a letter 56 s that way.
- An exit of 0.7 lets no poll stand, so a return is noticed after up to 20 s, where it was about 7 (reasoned).

## What failed

- **A rule for senders alone** left the way in 85 to 98% full. Old addresses lead there by forwarding, and show no thin link.
- **A ration at each node** was not built. The way to the exit would also slow questions that never cross, and 30 nodes would take 30 shares.
- **A gate that goes by silence alone** was not built either. It cannot hear of a return, so a ration among many dark homes would hold up their mail for minutes.
- **One round for all names** left a neighbour's single letter behind 2,400 others. Those who wait for few now go first in each round.
- **Dropping upkeep for absent friends,** as a prototype did, stopped a wiped node's questions and not the calls. Those come once a minute, when the last look-up has ended.
