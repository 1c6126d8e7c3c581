# Breaches in the storms of seed 8207

**Partly open.** `storm_suite_rig.py --seed 8207` found them at cf176a1b. Seven of its ten towns held, with 38,676 messages. The other three were played once more on that commit, and once on 8e5b627e, from before the work on speed.

| Town | How it showed | First run | Again | 8e5b627e |
|---|---|---|---|---|
| `drown-and-more` | A letter for a person, offered within seconds of her node's drowning, expired long before its deadline. | 3 | 3 | 6 |
| The same | A letter for nobody at that node expired without `no_such_person`. | 1 | 2 | 0 |
| The same | A person's conversations lacked a sent letter's outcome. | 0 | 1 | 0 |
| `floods` | A letter to a flooded node ended as `unknown`, with no excuse that the checker knows. Both examples had failed by then. | 9 | 0 | 15 |
| The same | A letter was said to wait for room where there was room. | 1 | 0 | 0 |
| `wipes` | The rig failed as it removed a node's folder, so that run has no verdict on the product. | | Held | Held |

The first row looks like the known issue of a dormant person's mail, and the fourth like that of a failed message which had just reached a lost disk. Neither was confirmed. The second and fifth have no test of their own.

The third is the checker's mistake: the letter was listed, and failed 0.3 s after the client's last read of the conversations. The checker is unchanged.

## Played again

Those two towns were played once more, at 7e64a2ea. `floods` held, and the second and fifth rows did not recur, so they stay untraced. The first recurred twice, and the one letter that was traced had [a cause of its own](a-silence-failed-a-dormant-guests-letter.md), which is fixed. `drown-and-more` also showed [a new wrong order](a-renewed-guests-second-reader-got-mail-out-of-order.md), which is fixed.

Ten towns of seeds 8311 and 8412 followed, with 38,386 messages. Six held. None of the other four has a test:

| Seed and town | How it showed | Reading |
|---|---|---|
| 8311 `drown-and-more` | A bulletin ended early at every node. | The rig revoked its drowned sender just then, which ends its bulletins. The checker does not know of that. |
| 8311 `drown-in-a-storm` | A letter for nobody at a drowned node failed early. | It looks like the known issue of a dormant person's mail. Not traced. |
| 8412 `drown-and-more` | A role's letter went from `delivered` to `unknown` at its restored sender. | That had one link up as it drowned, and the friend that drowned with it was the member. It looks like "The last copy". Not traced. |
| 8412 `drown` | A batch had a 202 after a 429 for the same name. | The 202 was for a key that had been accepted before its sender's restore. Not traced. |

## Later

The records are gone, so these are the likeliest causes, and no proofs.

- **The fourth row** came again in another storm, and [is traced](a-refused-letter-became-unknown.md).
- **The fifth** came again twice, [with two causes](three-leads-on-room-and-tallies.md). The first of them needs only a flood.
- **The second** looks like the first row again. A half-open node cannot tell a dormant person from nobody, so it must not say `no_such_person`. A letter for either fails early if it has left and blocks other mail. That is by reading `Inbox.shutOut`. Twelve simulated timings around the loss gave no early failure, so it has no test of its own.
