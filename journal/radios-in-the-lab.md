# The lab sees radios

## The problem

A village behind one radio of 5 kbit/s, and eight friends on one channel, both failed, and the lab could not say so. Scenarios had no shared channel. The simulator had one for tests, but real processes had none.
The headline mixed mail that must take seconds with mail that must not. Two studies measured these cases with tools of their own, and both left out key-ups and collisions, which flatters a design with many small frames.

[The manual](../internal/lab/thin/README.md) describes what was built.

## Choices

**One model.** The simulator's medium moved into `radio.Medium`, which has no clock, so the relay between real processes plays the same code. Taking turns is the case of a slot of 0, so pinned seeds keep their traces.
30 seeds of `search --aim links --trace` and three of `survey --shared-media` gave the same output before and after.

**What a node may know.**

| Option | Why, or why not |
|---|---|
| Keep the tests' serial medium, where each friend has its own address and a frame goes to that friend alone | A node could tell who sent a frame, and never paid for overhearing. A scheduler tuned on that would fail on a real radio. It stays only for the tests that have it. |
| The prototype's: the same, plus copies for the other radios | It still gave the sender's address. |
| Tell the node when its frame has left | KISS has no such signal. |
| **The product's own `kiss:` address, one for all friends, and every frame to every radio** | Chosen. The lab then cannot tell whom a frame is for, so it counts by medium. |

A bridge that carries UDP is a second kind of modem, and an uplink a third. Neither tells the node that anything is shared.

**Defaults.** KISS's own are for 1,200 bit/s: a key-up of 500 ms, a slot of 100 ms and a persistence of 63. At 5.5 kbit/s those would add 0.8 s to every frame, and on a fast medium they make no sense (reasoned).
So both times scale with the rate: 30 bytes' time for the key-up, and 15 for the slot, which is KISS's slot at 1,200 bit/s. With the mean wait of three slots, a lone frame costs the time of 87 bytes besides its own.
A packet TNC sends all that it has after one key-up, and a LoRa modem does not. The default is the harsher, and `burst` gives the other. No real radio was measured.

**These defaults lower the floors.** Eight friends could pass 21 texts of 200 bytes a minute if frames cost nothing more. At 75 more bytes for each of about 14 frames, that becomes about 14, before any collision (reasoned).
So a figure from before this model compares only with `--ideal`.

**Closed loops.** A scenario offers each row once, at its time. It cannot ask how many texts a channel passes, or what one text costs alone. So `radio channel`, `pair` and `uplink` have clients of their own, behind one interface for both kinds of run.

**The checker** counts a medium once in any cut, and makes a half-duplex one a cut of its own. It charges key-ups, which are forced, and no slots or collisions, which a design can avoid.

## Baselines

These are of the sixth version's links, routing and directory, which were unchanged. Times are on eight cores that were shared and very busy. Each command begins with `voltmesh-lab radio`.

### Hamlets, simulated

Any refusal counts as never, so p99 is given for the texts that arrived.

| Command | Refused | p99: all; later, s | Control: first minute; later, % | Bytes a text | Late | Core-seconds |
|---|---|---|---|---|---|---|
| `hamlets --seeds 3` (500 nodes) | 9 of 697; 5 of 1,090; 9 of 876 | 24 to 28; 9 to 16 | 30 to 33; 4 to 10 | 567 to 580 | 6 to 10 | 40 a seed |
| `hamlets --half-duplex --ideal` | 72 of 697 | 47; 29 | 34; 29 | 451 | 91 | 39 |
| `hamlets --half-duplex` | 285 of 697 | 114; 119 | 30; 21 | 667 | 470 | 48 |
| `hamlets --radios town` | 0 of 239 | 12; 5 | 14; 1.8 | 690 | 0 | 33 |
| `hamlets --radios series` | 17 of 467 | 38; 22 | 37; 23 | 646 | 30 | 35 |
| `hamlets --nodes 4000 --seconds 150 --load 0.1` | 841 of 3,864 | 100; 40 | 36; 34 | 714 | 1,199 | 440 |

Mail that needed no radio had a p99 of 313 to 348 ms, and 500 at 4,000 nodes. Bytes are for each accepted text, so they read low where a backlog grows.
`gen` writes the scenario of 40,000 in a second, and the checker takes 83 s if all its texts are late. It was not simulated.

### One channel of 5.5 kbit/s

| Eight friends | `channel --ideal --seeds 3` | The same with `--real`, one seed | `channel --seeds 3` | The same with `--real`, one seed |
|---|---|---|---|---|
| First text | 266 to 294 s | 219 s | none in 30 minutes | none in 5 |
| Idle | 23% | 21% | 97% | 97% |
| Texts a minute, with 1; 4; 32 under way | 0.3 to 0.5; 0 to 0.2; 0 | 0; 0.5; 0 | 0; 0; 0 to 0.1 | 0; 0; 0 |
| Frames that collided | | | 75 to 79% | 73 to 79% |
| The command took | 4 s | 9 minutes | 14 s | 10 minutes |

With `--ideal`, the first text takes 741 s at `--loss 0.25`, and none arrives in 30 minutes at `--kbit 1.2`. Nor does `--plays file`.

| A text of 12 bytes between two friends | Bytes | Frames | Read after | The command took |
|---|---|---|---|---|
| `pair --ideal --seeds 3` | 1,123 | 12 | 1.1 s | 0.04 s |
| `pair --seeds 3` | 1,123 to 1,159 | 12 | 1.7 to 2.1 s | 0.05 s |
| `pair --ideal --real --span 60s` | 1,168 | 12 | 1.1 s | 85 s |
| `pair --real --span 60s` | 1,269 | 12 | 2.3 s | 104 s |

Of the first row, copies take 499 bytes and their replies 205, signals 207, the body 174 and one bare acknowledgement 38.
`pair --kbit 1.2 --airtime 1 --plays start --patience 12h --seeds 3` passed its first text after 4.7 hours on one seed, and not at all on two.

### Twelve friends behind 8 kbit/s

| | `uplink --seeds 3` (10 s) | `uplink --real --plays start,idle,load-1 --span 60s` (3 minutes) |
|---|---|---|
| First text | 42 to 55 s | 43 s |
| Idle | 18% | 22% |
| Texts a minute, with 1; 4; 32 under way | 16 to 17; 26 to 29; 30 to 40 | 32 |

Half of those texts go to the home, and only their receipts and copies cross its uplink. The real figure is for one minute only.

## Wrong guesses

- The uplink was expected to stay full with no mail. In this town it does not, with a queue of 64 or of 1,000 frames.
- Collisions were expected to slow the start of eight friends. They stop it: when every radio always has a frame, persistence 63 loses most of them, and each loss brings another handshake.
- The checker was expected to be quick at 40,000 nodes. It searched the graph once for each of 370 towns and each late pair, and had not finished after 200 s. It now tries only the towns on one path.

## Not modelled

Hidden stations, the capture of a collision by the stronger signal, a rate for each pair on one channel, and the serial line's own speed. The simulator repeats the host's rule for dropping a frame that would wait over 20 s, in `aerial.admits`, so a change to one must be made to the other.
