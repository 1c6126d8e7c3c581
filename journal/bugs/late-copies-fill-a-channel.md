# Late copies fill a shared channel

All figures are from the simulator, one run each.

**Seen.** `survey --shared-media --nodes 60 --from 830012 --seeds 1` said that 1,505 messages were open, and that none had settled for 330 s.
In that seed 59 homes offer one name 1,966 letters of 16 kB in 19 s. They share six channels, of 219 kB/s together, and no link's rate is set.

## Three causes

1. **The survey's words were false.** A run's patience began again only when the open messages fell below their lowest number so far. Offers that are answered after the last row raise that number, and hid those that settled.
   It now counts those. The flood had never quite stopped, but the truth was little better: it took 3,790 s, and ended only because its letters expired.
2. **Late copies fed themselves.** A copy that is late is asked of another friend too, if that one should be much sooner. An idle friend always seems so, since nothing says that its link shares the channel.
   In the first 1,200 s, first copies were asked for 34 MB, second ones for 16, and replacements for 71.
3. **Nothing was refused for 20 s.** With no rate set, the only bound was 256 KiB of copies that had waited that long. No body had left by then, so neither a relay nor the destination could object.

## The rule

A node's links are *jammed* while three of them are each a second behind with a datagram or more of copies. A batch needs two, so a third has been tried and has done no better.
A copy that waits for its link is then not replaced. One that waits for a disk still is. If eight calls wait, and the oldest has for 2 s, ordinary offers are refused.

| Drain, s | 830012 | 830009 | 830014 | 830020 |
|---|---|---|---|---|
| Before | 3,790 | 418 | 237 | 388 |
| No replacement while another is overdue, and no copy for a link that is behind | 3,628 | 343 | 131 | 336 |
| That, and refusals from 64 KiB that have waited 5 s | 1,369 | 305 | 109 | 265 |
| Refusals in a jam of 4 KiB a link, and no copy for a link that is behind | 898 | 228 | 69 | 334 |
| That, and no replacement in the jam | 710 | 222 | 37 | 233 |
| That, with one datagram in place of 4 KiB | 572 | 104 | 19 | 210 |
| **The same, but a link that is behind still gets copies (kept)** | 649 | 86 | 30 | 231 |

The first three rows of 830009 and 830014 had the old patience, and drained within it. Refusing after 5 s would also have hit a node whose only friend pauses.
Holding copies back from any link that is behind gains about a tenth, and could leave a single lossy link idle between batches. That cost was not measured.

`TestAFloodOnASharedChannelDrains` has eight floods on one channel, and shows what each half gains:

| | Drain, minutes | Bytes on the air for each byte delivered |
|---|---|---|
| Before | 15 to 28 | 12 to 17 |
| No replacements | 11 to 23 | 9 to 15 |
| Refusals | 2 to 11 | 13 to 21 |
| Both | 1.3 to 10 | 9 to 16 |

Without shared media, the same 5 of the 240 seeds from 930000 fail before and after, with the same counts.

**A fault of the rule's own making.** A node whose links are all cut needs over 2 s to give them up, and seemed jammed meanwhile. Search seeds 960002291, 960006146 and 960007237 had offers refused for that.
Now one of the late friends must have been heard since it fell behind. That took the four drains from 659, 76, 31 and 260 s to 755, 89, 37 and 235.

## What is left

Four of the eight floods among seeds 830001 to 830020 are still late, where five were.

- **The first seconds.** Each sender takes several offers before it can know. In 830012 that was 303 letters, or 4.8 MB. Their destination must copy them twice, and has no more than its channel's 31 kB/s: over 300 s, less what patches spare.
- **Friends that seem silent.** A deep queue can hold up a friend's answers for 20 s, and its batches then go to others. With 1,000 packets of queue, those further copies were 23 to 70% of the two that are needed.
