# The lab's judge, after mail was rebuilt

## The problem

Two of the checker's rules demanded an answer that a node cannot know. A node with a lost disk had to deliver within 30 s though a
friend was dark, and `expired` was due though a dark friend might hold a verdict. The old node obeyed by opening on a timer. The search
then counted the wrong answers that followed as six "dilemmas", so its PASS meant little. Its one kind of client kept a cursor, which
told the node that its disk was old, and hid every fault that a plain `voltmesh inbox` meets. It stopped 60 s after the last row,
so it could not tell slow from stuck. All figures here are from the simulator.

[lab.md](../internal/lab/check/README.md) has the rules. This page lists each change with its reason, so that it can be checked.

## Rules that ask less

| Rule | Reason |
|---|---|
| After a lost disk nothing is owed until every friend has been steadily joined, or given up, for 30 s. | Promise 8. The scenario decides. A 202 still proves that a node has caught up, which only makes its outcomes due sooner. |
| `expired` and `unknown` wait for all of the destination's friends. `delivered` does not. | Promise 3. |
| An arrival needs room at some linked friend of the destination, and a 202 at one of the sender's. | A verdict is never confirmed alone, and a full friend means 507. The old rule let a node's only friend be full. |
| `unknown` may come before the deadline. | A letter of an old era gets that answer at once. No promise says that it must be held back. |
| `unknown` needs doubt, and no longer that the very copy was erased. | A node cannot know which batches a wiped friend held. One friend that was not refilled is enough. |
| A second copy is expected only once the link has had time for it. | The node waits at most 2 s for the second friend, and says so in `copies`. |
| One friend may be the only holder, if it alone could take a trim. | Promise 3 of the design speaks of the latest copy. Seed 41497 (mail) showed it, with full friends. |
| An image may go unnoticed for good if its keepers lost their copies too. | Then only a sender has the sign. Seed 37154 (mail), which is outside the assumptions. |
| After an image, the 30 s also wait for each link to have been up. | With no sign a node has no reason to ask through the mesh, so the limit lasts until then. Seed 559 (history). |
| Mail offered just after a start in doubt may be `unknown`: within 5 s, and a sixteenth of its age. | The ends compare two monotonic clocks. The first guess had no share of the age, and failed seed 53346 (history). |
| A sender whose every copy of an outcome was erased may say it again, or say less. | What was confirmed stays so only while a disk holds it. This was `dilemma_outcome`, which also took a dark friend as its cause. |
| With `unconfirmed`, a lost disk may bring back `pending` after a cancel or a clock step. | That state is shown from the node's own disk, to be on time. |
| `old_image` and `outside_assumptions` are counted apart, in every mode. | They are the stated limit and assumptions. A plain `rollback` never counts. |

## Rules that ask more

| Rule | Before |
|---|---|
| No dilemmas. A dark friend excuses waiting, and never a wrong answer. | Six kinds were counted apart. |
| Large bodies on slow links are late, and fail the search. They are listed as `slow copies`, by the old formula. `go test` still lets only that pass. | The search counted them apart. |
| A final outcome comes once, even after a lost disk. | Any outcome could be repeated then. |
| A message whose destination is in doubt must arrive or be `unknown` within 30 s. | It was excused until its deadline. |
| A friend's loss that was refilled erases nothing. Nor does one after the node has caught up. The copies that a 202 claims must all be gone. | Any loss after the write counted. |
| A node with a full disk must send its outbox and show outcomes. | It only had to relay. That now goes for a disk that fails every write. |
| Overload excuses a wait, but not one that outlasts it by five minutes. | It excused the message for good. |
| Four kinds of client, cancels, and repeats after the 202. | One kind. A flag for a lost cursor existed, and no driver set it. |

## Tests that were replaced

| Test | Now |
|---|---|
| `TestDilemmas` | Gone with its subject. `losses_test.go` has a pair of cases at the edge of each new rule. |
| `TestUnknown` | Rewritten on a graph whose destination has two friends. "Before the deadline" turned to a pass, and "its keeper away" to a violation. |
| Three cases of a rewound cursor | Cases with no cursor, before and after a confirmed acknowledgement. |
| "Said again after a rollback" | Turned from a pass to a violation. |
| "A full relay must relay", and `TestARelayWithAFullDisk` | The ends have a second friend. The only path is still through the full node. |
| "An outcome comes, but late", and "a friend who was never in reach" | The dark friend comes back, so that something is owed. They expect the same violations. |
| "No friend was in reach" | Its 202 says `copies: 1`. It said 2, which is now held against the node. |
| "The destination can't know" | `unknown` comes at 30 s and not at 105 s, which would now be late. |

## The search

A seed that aims at the network keeps the graph, rows and faults that it had. The kinds of client, the images and the later
calls come from second dice, so the seeds that once failed still stand for the same story.

A run that stopped at 60 s called a stuck stream late whenever its deadlines were short. Probes in every run would cost five idle
minutes a seed. So only a seed that is late is played again with them.

As a control, the old node played seeds 1 to 1,000, aimed at network and mail in turn, with no cancels, images or give-ups, since it has none. It had 1 loss, 9 wrong
answers, 7 that never came and 27 that were only late.

## Does it see faults?

The first 12,000 seeds that aimed at mail found no wrong answer in the new node, which might only have meant a blind search. So rules
were taken out of the node on purpose. The table gives the seeds, of 1,000, with a loss, a wrong answer or something that never came.

| Taken out | Aimed at mail | Aimed at history |
|---|---|---|
| Nothing | 0 | 1, a fault that has been fixed |
| A catch-up waits for every friend | 136 | not run |
| A catch-up in doubt makes a new era | 12 | not run |
| A catch-up with no doubt keeps its era | 102 | not run |
| An entry is read only once a friend has it | 5 | not run |
| `refused` waits for every friend | 0 | 8 |
| A cursor is a sign | 0 | 17 |
| The lost branch's letters are cancelled | 0 | 13 |
| Two branches are joined | not run | 28 |
| A destination's last is a sign | 0 | 1, as with nothing taken out |
| A friend is refilled with the whole log | 0 | 1, likewise |
| A trim is held back until what precedes it is safe | 0 | not run |

The guess that random faults would give forks was wrong: under one seed in a hundred had an image that did any harm. The plots of the
third aim came from that. The search is still blind to the last three rules, which rest on the model and on the tests of the log.

`outside_assumptions` hid a real fault at first. With that count switched off, 33 of 6,000 seeds failed, and five of them shrank to cases
that it did not cover. Four of those had a lone image, after which a letter stayed pending. So in a quarter of the seeds an image now comes alone.

## What it found in the new node

| Seed | Harm | Cause |
|---|---|---|
| 1669, 65 (mail) | never | A friend whose disk had been full or failing was not asked for room again. |
| 19649 (mail) | never | After a wipe beside a friend's image, a sender named a last that its destination would never have. |
| 15678 (network) | never | After a fork, a letter below its destination's last stayed pending until its deadline. |
| 18176 (network) | never | A real name was taken for a mistyped one, because its letter was long overdue. |
| 38526 (mail) | wrong answer | A trim dropped a cancelled letter's body, and a lost disk took the cancel. The letter arrived empty. |
| 10971 (network) | wrong answer | With a failing disk, `unconfirmed` was shown and not written. It was `pending` after a restart in 1970. The node now answers 503 until it is written. |

| Commit | Seeds | Loss, wrong answer, never | Late | Slow copies | Seeds with `old_image` | With `outside_assumptions` |
|---|---|---|---|---|---|---|
| 3bb63b3 | 50,000 from 1,000,000 | 0 | 79 | 146 | 1,686 | 217 |
| 9ec5d8e | 40,000 from 2,000,000 | 0 | 11 | 125 | 1,386 | 161 |

The late ones of the second run are 2003215, 2010928, 2016644, 2017029, 2020316, 2020467, 2021331, 2026375, 2035996, 2035998 and 2037801.

## A second look

A checker who wrote none of the node or the judges read every test and rule that changed since e73af8b. To try a narrower rule, it saved the
histories of 15,000 seeds with lost disks, and judged them again. That takes seconds. The audit's saved rounds served in the same way.

The replaced tests above are as strict as before, or follow the interface. **Two faults had been hidden,** and both are fixed.

| Fault | Hidden by |
|---|---|
| A node on an image took a mark from a friend's image for a clone, and stopped its mail until a restart. | `outside_assumptions` excused waits, though the design gives up only its promises 1 to 3. |
| Mail to other names [waited behind a throng](overload.md). | The test was deleted with the mechanism. |

| Excuse | Narrowed to |
|---|---|
| `outside_assumptions`, in both judges, covered harm that came before its faults. | What follows them. A wait, only if the sender may have lost the letter. |
| `old_image` covered any `unknown`, a late outcome, and an outcome taken back from a client with a cursor. | `unknown` for a letter from before the rollback, or of a fork. The other two are violations. |
| One silent friend made any image signless. An offer that said `copies: 1` made it so for good. | As many friends as had the sign. The scenario must allow the single copy. |
| After an image, nothing was owed until each link had been up (559). | Only for a letter that the image may lack. |
| A repeat could be overtaken at any time, and needed room until it arrived (359). | Until its 202. |
| The era's margin was a sixteenth of the age (53346). | 2%, as in the node. Some share is needed. |
| The audit let any outcome come twice after a lost disk, and gave a wiped sender 32 s where it had given 30. | Only `unconfirmed`; 30 s. |

That hardly changed the counts: 598 of 8,481 such seeds have an `old_image`, against 600, and 55 are outside the assumptions, against 54. The excuses were wider than their use.

**Upheld.** Seed 41497 now passes without the rule that a trim may leave one holder, but another seed needed it: with one friend answering, the node waits for no second.
A sign can be lost with the friends' disks (37154). `slow copies` passed in `go test` before, by the same formula.

**Two rules were loosened by this checker, so they need a check of their own.**
- A node that caught up beside a friend's image learns of its loss from a later letter, which is then `unknown`
  (7021321). That history is truly lost, and the faults are outside the assumptions. Only what is on its way at that time is counted apart.
- A friend that the node cannot dial took 4 and 8 s to notice its restart (7000603 and 8009063, history). So an image can open with all links up, which is the stated limit. Such a friend now counts as silent.

**A second reader is not owed a letter that ends as `unknown` after a fork.** In seed 9026277, one of 100,000, the lost branch took a letter, and the other refused it and took the next, so the join dropped it as the design says.
The first excuse covered any such `unknown` across an image; its checker narrowed it to a letter that the image lacks, whose deadline or cancel and a later letter to that name both came before the catch-up.

**Left as it is.** On an image from before an earlier catch-up, accepted mail is void, and the node logs "nothing lost". That is outside the assumptions.

**Tests that were missing.** The refill, the held-back trim and the destination's last each have one now, which fails with the rule taken out. So does a clone's stopping, since the test on real processes
also passes if only a friend notices. These went with the old mail, and are back: clocks and deadlines, a frozen clock, deadlines across restarts, a round trip of 15 s, unfinished letters' memory,
repeats during a sync and on a full disk, a refused offer, and a power cut every 3 ms of a letter's life. The node passed them all.
