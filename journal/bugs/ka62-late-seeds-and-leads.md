# Late seeds and leads, played again (KA40, KA62, KA64, KJ11)

All figures are from the simulator, one run each. No code was changed for these.

## The search's late seeds (KA62)

`search --from 995000000` was stopped after 15 minutes at 07ef3959, with about 2,000 seeds or more played. Six failed. The kinds are read from each seed's links and trace, and were not traced in the code.

| Seeds | What happens | Known issue that it fits |
|---|---|---|
| 995001840, 995001968, 1280202195 | A failed letter lies unread behind a large backlog. It settles only when it is read, or its disk is lost. | Unread mail is not called delivered while no friend has room for it |
| 995001356, 1280200410 | A link loses half its packets. The second shrinks to one letter of 64 KiB and no fault, and takes 43 s. | Large letters on slow links |
| 995001606 | A backlog crosses a fitful link of 14 kbit/s. | Mail across a slow or flooded link |
| 995000585 | A wiped sender gives up both friends, and its letter ends `unknown`. The judge meets the limit of lost history, and still calls it late. | [Traced since](two-late-seeds-after-lost-disks.md) |
| 995001842 | An age is 23 s short. It passes at cccbbb41. | |
| 1280200316 | It passes. | |

## Others

| Row | Now |
|---|---|
| KA40 | Survey seed 931050 has 8 late resumes. Look-ups are 7% of the bridges' bytes. It stays a case of `TestSeedsThatAreKnownToFail`. |
| KA64 | Survey seed 931053 passes, with no packet at the hop limit. 200,000 nodes were not played. |
| KJ11 | Not played: it takes 40,000 real processes, and [its simulations](slow-resumes.md) did not show it. |
| Letters of 17 and 20 s with a single-anchor end, and 12 drops at the hop limit | A tester saw these in real towns, on overloaded cores. Five simulated towns of 160 lost all landmarks, a tenth of the nodes and a tenth of the links in turn. None of about 6,400 letters took 10 s, and no packet met the limit. The town with drops had nodes of earlier releases, which the simulator cannot run. |

## Why shared channels stay loud

In survey seed 830004 with shared media, a small change of timing leaves 41 links loud. Nodes there still swap anchors 100 s after the faults, about one a second, and each new line spreads to all 19 books.
That news probably moves the delays, and so the distances, again.

A gain that grows by 3 nepers with each swap of the last few minutes left 1 of the 28 seeds from 830000 loud, in place of 3. With one more free swap, 3 stayed loud.
It was not kept: the evidence is thin, and it would change the timing of every storm.
The swaps turned out to be [a symptom](ka60-lengths-fell-minutes-late.md).
