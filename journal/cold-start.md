# A cold start whose machines begin apart

**Problem.** A cold start of 40,000 real processes took 100 s or never settled. The aim was 30 s on every machine. **It is missed:** with these changes and the day's others, half of the machines had settled after 37.5 s, 90% after 49.8, and the last after 56.3.
That is one run, on better hosts than the earlier ones.

## The model

Other figures are single runs in a patched simulator, with `--groups 4 --nodes-per-core 40 --strain 4.5` from the first moment. A quarter of the cores are twice as slow, and each 80 nodes start together: the slow ones at any time within 9 to 15 s, and the others within a third of that.
Times count from the first start. A first model had cores eight times as slow and no stagger. Its slow nodes simply needed a minute of processor time, which is more than real hosts take away, so it was dropped.

The early machines take themselves for the whole network, and elect ranks that are too high. Those landmarks waited for 40 s of calm, gathered members meanwhile, and then retired one by one.
Each retirement was a slow wave, since it passed for a death, and all nodes disagreed on the landmarks until the last had ended.

## What was built

| Each adds to the last; 3,000 nodes, within 12 s | First settled, s | All agree on the landmarks for good, s |
|---|---|---|
| Before | 36 | After 74 |
| A lapsed candidate waits for a steady estimate. A landmark of a first start whose rank is far too high retires as soon as the size is certified | 42 | 43 |
| Its withdrawal says that it is final, and follows the strongest ways in one wave | 34 | 34 |

A candidate's slowness was also counted twice. Counting it once had 164 of 170 landmarks serving after 16 s among 10,000 nodes, against 155 of 169, and 48 books unsettled after 32 s against 81. The last book took as long.

| All together; three coasts of 3,000 | Before | After |
|---|---|---|
| Within 15 s: first settled, s | 39, 37, 37 | 36, 33, 36 |
| The landmarks last changed, s | 66, 66 or later, 70 | 22, 18, 22 |
| Within 9 s: first settled, s | 32, 34, 31 | **34**, 34, 30 |
| All at once and not starved, s | 21, 22, 20 | **28**, 20, 19 |

The three share their names, and so their ranks. The 28 s were not traced.

A final withdrawal counts only from a node's strongest way up, so a liar can end a field only for those whose mail it carries anyway. They ask for a new epoch after 2 s.

**The wait for a steady estimate** had failed seed 5 of `TestAHamletGetsItsMailBesideNodesThatKnowNoStubs`. It only moved the dice. The hamlet's landmark started over with its neighbours a moment before they saw that it was no longer in a stub, so they left out 19 of 24 pages for good.
They now tell it everything once they see that, and the seed passes with that change alone.

## What failed

| Tried | What came of it |
|---|---|
| New landmarks' fronts on the quick beat of a heal | 33.5 s against 33.8. |
| That, with short gaps between a young book's news even under lag, and no records while lines still come | Books were about 2 s ahead. The last settled 3 s later, and records took 11 s longer. |
| The same without holding records back, among 10,000 | 45 s against 50, but with 156 landmarks against 170, so probably the dice. |

## What stands in the way

Among 10,000 simulated nodes that start within 9 s:

| Until, s | |
|---|---|
| 16 | The election. Its estimate grows while machines still start, and each growth makes the upper ranks wait again. |
| 22 | Nodes choose anchors after 14 s, when half of the landmarks are not yet heard, and many choose again. |
| 32 | Lines cross the books, at over a second for each landmark on the way while processors lag. |
| 50 | A few nodes still swap anchors, as the voltages converge by one hop a tick. Up to a fifth of the books are unsettled at any moment. |

Three machines' logs of the real run agree. Their nodes were ready after 15 s, disagreed on the landmarks until about 33, and two machines then waited for a single node, for up to 14 s.
A book could call itself settled sooner, but then a name could be missing from a network that has settled.
