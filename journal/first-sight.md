# Taking letters at first sight

**Problem.** [Asking first](f11-f12-asking-first.md) makes a letter cross three times. [`ask_first = false`](not-asking-first.md) crosses once, and makes far more mail `unknown`. Could a third design have the speed without that?

**Choice: asking first stays the default.** The third design is a third quicker, but it is no simpler, saves no syncs, and loses its advantage after restores. [The prototype](rejected/first-sight.diff) applies to 0c78beb7, and adds about 820 lines.

## The design

The destination, and not the sender, notes that a letter may be taken. No clock decides.

1. A short letter leaves once a friend has its accepting batch. The look-up carries its number ahead.
2. The destination has logged a panel of its three quickest friends. On word of a letter it logs an intent, and takes the letter once that is safe and two of the panel have synced its mark.
3. If that takes over 1 s, it asks the sender for today's note.
4. After a loss, a catch-up that has heard enough of the panel knows every intent. A letter with neither a verdict nor an intent can then go to the new era.

## Figures

Simulated, in ms. The storms have 2,000 nodes, on three seeds. About 10 ms is noise.

| | Asking first | `ask_first = false` | First sight | With two further cures |
|---|---|---|---|---|
| Storm, p99 | 415; 420; 419 | 267; 276; 284 | 275; 281; 301 | 260; 264; 271 |
| Storm, p50 | 176 | 124 | 132 | 125 |
| kB a letter | 10.5 | 7.8 | 8.3 | 8.8 |
| Syncs a letter | 14.5 | 12.0 | 15.1 | 15.1 |
| Hurricane, p50; p99 | 157; 447 | 111; 289 | 123; 347 | 115; 336 |
| Far friends, p50; p99 | 379; 671 | 242; 438 | 257; 534 | 254; 483 |

One cure announces letters that need no look-up too: 11 ms, for 0.3 kB. The other sends far bodies in fragments of 250 bytes, by the quickest links: 15 ms, for 0.2 kB.

| Letters that end as `unknown` | Asking first | `ask_first = false` | First sight |
|---|---|---|---|
| 8,000 seeds of the search | 6,255 | 7,717 | 6,992 |
| Floods that take one friend | 3 | 129 | 2 |
| Two | 6 | 275 | 12 |
| Three | 14 | 325 | 36 |
| The two quickest | 4 | 329 | 55 |
| **Lost friends and restores** | 4 | 126 | **102** |

In 10,200 seeds nothing was lost or doubled outside the limits. A restore never knows enough of the panel. Letting it try gives 12 in place of 102, but that is unproved. With the design on, 34 of 597 node tests failed, mostly untraced.

## What failed

- **A lease on clock stamps** is safe in a model, but says nothing of a letter that is lost while it runs. Only 59 of the 738 letters that skipping the question makes `unknown` were offered over 5 s after their destination's last link died.
- **Any two friends as witnesses,** with no panel: 132 `unknown` in place of 12.
- **The entry as its own intent** was no quicker.
