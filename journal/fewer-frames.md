# Fewer bytes and frames on slow radios

On a radio of 5 kbit/s, every byte is 1.6 ms and every frame a key-up. Figures are from the simulator, unless marked. Each command begins with `voltmesh-lab radio`.

| | Before | Now | Target | Floor that a study reasoned |
|---|---|---|---|---|
| 12 bytes between two friends, real processes | 1,269 bytes in 12 frames | 861 to 885 in 8 | 600 in 6 | 500 in 6 |
| 110 bytes and a receipt on a hamlet's radio | 572 to 583 | 536 to 545 | 350 | 230 to 290 |
| 200 bytes among eight friends, no collisions | 2,750 | 2,200 | | 1,900 |
| A start and a first text at 1,200 bit/s | 3.5 kB | 2.9 | | |

**Both targets are missed.** The last section has what was left, some of which [trains and turns](trains-and-turns.md) then built. [The manual](../internal/wire/README.md#thin-links) describes the forms.

## Where the bytes went

One text of 12 bytes in `pair --ideal`. Each frame had 12 bytes of preamble, 5 of header, 16 of tag, and 5 to 9 of acknowledgement, number and kind.

| Frame | Link | Envelope and seal | Keeper's framing | Batch, with its tag of 16 | Request or answer |
|---|---|---|---|---|---|
| Question, and the letter's copy | 41 | 27 | 15 | 61 | 14 |
| Answer, and a reply | 41 | 29 | 13 | | 13 |
| The note's copy | 41 | | 15 | 38 | |
| Reply | 41 | | 13 | | |
| Body | 41 | 26 | | | 49 |
| The entry's copy | 41 | | 15 | 71 | |
| Reply | 41 | | 13 | | |
| Acknowledgement of the body | 41 | 23 | | | 9 |
| Receipt, and the copy of the reader's acknowledgement | 41 | 23 | 15 | 39 | 20 |
| Bare acknowledgement | 38 | | | | |
| The outcome's copy, and a reply | 41 | | 28 | 52 | |
| Reply | 41 | | 13 | | |
| **1,123** | 489 | 128 | 140 | 261 | 105 |

So frames were the largest part, and phrases had already brought an address to one byte.

## What each change gains

Each row is the whole without that one change. Eight friends have [one scheduler](one-scheduler-for-a-channel.md) in every row, and texts of 200 bytes. The means are of 5 seeds for the pair, 3 with no collisions, and 6 with them.

| | Pair: bytes; frames | Eight, `--ideal`: texts a minute with 1; 4 under way | With collisions |
|---|---|---|---|
| None of them | 1,125; 12 | 14.8; 20.5 | 6.4; 9.3 |
| All | 813; 8 | 18.9; 22.0 | 8.8; 10.6 |
| Without direct envelopes | 906; 8 | 18.2; 21.3 | 8.7; 10.2 |
| Without gates | 888; 10 | 18.1; 22.3 | 8.4; 10.8 |
| Without terse copies | 878; 8 | 17.9; 20.8 | 8.6; 10.1 |
| Without the prompt acknowledgement | 892; 10 | 18.9; 21.9 | 8.9; 10.3 |
| Without correspondents as keepers | 813; 8 | 17.3; 21.3 | 6.9; 9.8 |
| Without enclosures for the destination | 813; 8 | 18.0; 22.6 | 8.5; 11.1 |
| Without a longer rest for a note's second copy | 813; 8 | 18.6; 22.1 | 9.0; 10.9 |
| Without a wait of 40 ms for company | 813; 8 | 18.9; 22.1 | 9.1; 10.4 |
| **As kept:** neither of the last two, and no enclosure for a letter that will share its datagram | 813; 8 | 18.6; 22.5 | 9.1; 10.7 |

With collisions, seeds differ by about 0.5 either way. The last two mechanisms are in 0072d55a and fea87117.

- **Direct envelopes.** The plan was to leave a datagram unsealed, as a keeper's is. But the destination's copy is a [patch](a-body-crosses-once.md) on the body's ciphertext, which saves far more than the seal costs.
  So the datagram stays encrypted and only its tag is left out. The packet keeps the tag in memory, and needs no sealing when it turns to another link.
- **Gates.** This is the model's rule for an [escort](quickest-way.md), with the destination as the friend on the way. An escorted signal would have carried two addresses and a seal in the keeper's stream, and lost the patch. A gate takes 7 bytes.
- **The prompt acknowledgement.** A destination held it for 200 ms in the hope of the verdict, which on a radio is a round trip away. It then took a frame, and that frame's acknowledgement another. Now it leaves at once, with the entry's copy.
  Holding it for the verdict would save 15 bytes more, but the destination does not know its sender's timeout.
- **Correspondents as keepers.** The letter's copy then rides with the question, and the entry's with the acknowledgement. There are still two copies, on two other disks.
- **Enclosures for the destination.** It holds the body already, as a copy, and needs only the key. With no collisions a file of 50 kB takes 223 kB in place of 329.
  With them the gain is in the noise: eight seeds took 350 to 1,200 s (median 450), and 440 to 910 (median 500) with none of these changes. In the slowest, the link to the destination was dialled again several times.

## Why a datagram needs no tag of its own there

The link's handshake proves the two static keys from which the datagram's key is derived, and the link's tag covers all that the datagram's did. Each end checks that those are the same keys, since a packet can wait in a queue while a name gets new ones.
The receiver takes such an envelope only from the friend that it names as sender, and never passes it on. An old relay cannot produce one, as it adds 1 to every hop count.
A body that the friend fills in from its own disk keeps its tag, which alone would show a wrong filling.

**The price:** a thief of a link's session keys, who lacks the node's own, can now alter such a datagram, though he still cannot read it. He could already forge that link's unsealed frames for keepers.

## Old releases

The envelope goes by the link's revision. Gates and terse copies go by the keeper's own answer, and end with that session.
Going by the link would have been wrong: a friend that is put back to 0c78beb7 can answer through the mesh while its old link still counts as up.
Beside 0c78beb7, real processes passed their texts rightly as a pair (1,207 bytes in 12 frames), as four friends and as a ring of five, with every second node old.

## A hamlet's radio

There all four datagrams of a text come from afar and stay sealed. `hamlets --nodes 200`, seeds 1 to 3, before the directory knew of hamlets:

| A packet waits for company for the time of | A receipt | Bytes a text | Median, s | p99 after a minute, s |
|---|---|---|---|---|
| Nothing | 25 ms | 571 to 577 | 1.4 to 1.8 | 3.3 to 4.2 |
| Nothing | 300 bytes | 535 to 550 | 1.5 to 1.8 | 3.1 to 4.7 |
| Nothing | 600 bytes | 527 to 532 | 1.5 to 1.8 | 3.3 to 4.7 |
| **Nothing** | **600, if others use the link** | 536 to 545 | 1.5 to 1.9 | 3.7 to 4.1 |
| 60 bytes | 300 | 510 to 525 | 1.9 to 2.2 | 3.7 to 4.9 |
| 120 | 600 | 485 to 500 | 2.2 to 2.5 | 4.4 to 6.5 |
| 240 | 600 | 462 to 483 | 2.6 to 2.9 | 4.6 to 6.7 |

A text crosses three times before it is read, so each wait counts three times. Only the receipt's is nearly free. With `--half-duplex --ideal` it took p99 after a minute from 17 s, 19 s and never to 13, 10 and 12.

## Costs elsewhere

No link of 64 kbit/s or more uses any of this. A storm of 300 nodes had the same median (118 ms), p99 (335 ms) and control bytes before and after. It took 10.9 to 13.1 s of a core before, and 10.9 to 12.9 after.

The search seldom draws thin links together with lost disks. So a build that used all these forms on every link ran 300 seeds each of `--aim disks` and `--aim mail`, from 77000000. It had no loss or wrong answer, and the same two late seeds as the usual build.

## What is left

Between two friends, 320 bytes are eight frames, 261 are five batches, 105 the requests and answers, and about 125 framing. On real processes the default reader's row adds 48 to the copy of its acknowledgement.
A hamlet's text is three frames of 57, the body, four tags and counts of 18, about 100 of requests and answers, 48 of envelopes, and some 30 of certificates for first letters.

| Not built | Gain (reasoned, unless marked) | Why not |
|---|---|---|
| Gate the receipt behind the entry's copy | One frame, which leaves seven | A receipt needs two copies, so only a node with one friend would gain. |
| Six frames | 80 bytes | A client waits for the copy of its acknowledgement, and another for that of the outcome. Each follows a frame of the other side. |
| One byte each for the link's numbers and the time held | 4 of each frame's 40 | A wrapped number would acknowledge the wrong packet, and a coarse time spoils the measure of a key-up. |
| A link's tag of 8 bytes | 8 a frame | The proof for a cut Poly1305 tag gives only about 2^-34 for each forgery of 500 bytes. |
| Leave `Heard` out of a body that follows its answer | 11 a text | It is what shows an old disk, so the model would have to show it needless first. |
| Ask for an answer to each copy, so that its reply needs none | Measured: one frame of 18 for a lone text | It gained nothing under load: 18.7 texts a minute, against 18.9. |
| One frame for both keepers | Up to 4 frames of 16 to 20, and one crossing of the body | A packet belongs to one session, so it needs a second kind with two tags, and the two replies would contend for the same slot. It was not tried. |

## Wrong guesses

- Bundles of 500 bytes on a hamlet's radio were expected to save frames by themselves. They saved 1 byte a text, since packets seldom wait together at half load. They stay, since a receipt cannot ride without them.
  They make seed 47100195 of the search late. Without them its letter of 64 kB ends 0.2 s before a cut, after which its destination goes back to an old disk, and the letter must start again.
  Long bundles only while a receipt waits passed that seed with the same 0.2 s, and cost a hamlet nothing. But one seed of `TestTwoLargeTownsFindEachOtherThroughAHamlet` then failed, which was not traced, so that was not kept.
- The link's wait for company seemed too short. The fault was that a frame counted as full at 90 bytes for each packet, which none of them takes.
