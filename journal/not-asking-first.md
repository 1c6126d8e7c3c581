# `ask_first = false`

**Problem.** [Asking first](f11-f12-asking-first.md) makes a letter cross three times. It buys one thing: a letter that was accepted after its destination's loss is never `unknown`. Some owners would rather have the time.

## Options

Prototypes on 891f273, in a simulated storm of 2,000 nodes, two seeds each.

| | p50 | p99 | Seeds of 3,000 with a needless `unknown` | |
|---|---|---|---|---|
| Ask first | 220; 221 | 620; 612 | 0 | The default. |
| Leave if the name is listed | 125; 122 | 321; 354 | 38 | **Built, as a setting.** It trusts nobody new. |
| A scout tests each link, and relays return what cannot go on | 142; 141 | 331; 334 | 2 | A relay that lies about a return can cause a double. |

No one-way scheme can be the default: a sender that hears nothing cannot tell a lost letter from a lost answer. `limit/unasked` in the model has the nine steps.

## What was built

The letter is bound in the batch that accepts it, so the note is copied during the look-up. It still leaves only once that note is safe, which is what rules out a double.
If the look-up fails or shows another era, or the name falls silent, letters that have not left are unbound and ask first. The clocks that move an earlier release's letters to a new era serve these too, so an old loss costs nothing.

Three traps lay beyond the prototype:

- **A double, in the model.** An unasked copy has no blank receipt. A later copy is taken on one, the disk is lost, and the first copy is taken again. So such a copy says what it is, and a destination that has caught up within its era asks for it again (`without/unasked-only-in-first-term`). 891f273 takes the sign for another boot's clock, and does the same.
- **`unknown` with nothing lost** (`search --unasked --aim disks`, seed 5600030). The letter was bound with the blank receipt of an answer from before a catch-up. A name that gives those is now always asked.
- **Stolen keys** (by reading). A node that waits for notices sent nothing only because it heard no answers. It now skips no question either.

## Results

| | p50 | p99 |
|---|---|---|
| Simulated storm of 2,000, seeds 61041 and 61042 | 123 (mean) | 270; 258 |
| 200 real processes at four times the load, one run on a busy machine | 88 | 368 |
| The same, asking first | 117 | 434 |

The aim was a p99 of 240. Near p99, in the first seed, 94 ms are the least delay of the look-up, the body and two copies, 89 airtime, 34 a longer path, 29 links' resends, 13 syncs and 13 all else.
The body's airtime alone is 72. In the prototype, fragments of 250 bytes gained 8 to 35 ms, and hurt under load.

In 2,250 search seeds under the flag nothing was lost or doubled. Besides the seed above, [three that aim at disks are late](bugs/four-late-seeds.md).

An unasked letter's age [at first left out its time on the way](bugs/age-of-an-unasked-letter.md).
