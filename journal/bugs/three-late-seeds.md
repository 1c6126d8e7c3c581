# Three pinned seeds became late

The network seeds 4721, 248243 and 2014947 began to fail for lateness. Each was played with 96 dice, as in [the two before](two-seeds-that-passed-by-luck.md). All figures are from the simulator.

| Seed | Failures at 891f273 | Before the fix | After it |
|---|---|---|---|
| 4721 | 0 | 32 | 0 |
| 248243 | 0 | 5 | 0 |
| 2014947 | 0, and 1 in 240 | 3, and 4 in 240 | 0 |

## 4721: heavy loss passed for a narrow way

A fast link loses nine packets in ten. Its meter said that 40% of round trips fail, since one answer to a whole burst counts as a success. So five misses in a row seemed to prove that long packets are dropped.
That had cost three parts for each parcel. Since [small frames](n16-small-frames.md) it cost up to eight, and each must cross and be acknowledged by itself.

**Fix.** A ruined link splits parcels only after 80 misses, as many as it needs to be given up. In `TestALinkThatLosesMostPacketsSendsItsParcelsWhole`, 79% of the packets were parts, and now under 1% are.

The last column is for 200 parcels of mixed sizes, offered over 10 s, on a way that takes 300 bytes and loses 30%.

| Rule | Failures | Median time of the outcome | A way that is really narrow |
|---|---|---|---|
| None | 17 of 48 | 27.9 s | 10.1 s |
| No fine parts | 0 of 48 | 12.8 s | Not run |
| Fine parts need 80 misses from the grade *poor* on | 4 of 48 | 14.7 s | 15.7 s, as its drops make it poor |
| Any arrival of a suspected length clears the evidence | 3 of 48 | 15.6 s | 10.8 s |
| Both of those | 0 of 48 | 9.4 s | 47.4 s |
| A short packet that misses clears the evidence | 7 of 64 | 19.8 s | 10.1 s |
| **Any parts need 80 misses on a ruined link** | 0 of 64 | 8.5 s | 10.1 s |

## 248243: letters left one at a time

A letter leaves once a friend has the note of its era. If notes wait behind large copies, their letters are unbound, and get new notes that go ahead. Only letters that had their own copy were unbound.
A later letter of 64 KiB had none yet, so it stayed bound, and filled the window of bound letters by itself. Only the first letter is bound whatever the window, so each short one took a round trip of its own.

**Fix.** All letters that have not left are unbound together, and the special case is gone. The latest outcome in 96 dice fell from 44.1 s to 31.4 s.
The 60 letters of `TestShortLettersBeforeALargeOneLeaveTogetherWhenTheirNotesAreHeldUp` took 81 s, and now take 2.5 s.

**Wrong guesses.** Without the new turns for keepers' replies 4 of 96 dice failed, and without fine parts 6. Bisecting with 48 dice showed nothing at so low a rate. The trace did.

## 2014947: one lucky answer brought a link back for long

A verdict waited for a friend whose link lost nine packets in ten. Both ends gave the link up. One then heard a single answer, took it back, and sent its replies into it for 18 s, though the ring had another way.
A link is kept out once two of three packets have come after gaps, but that was asked only while it was out, and the first of the three had brought it in. The fault is also in 891f273.

**Fix.** The rule still holds for the two packets after a return.

| A suspect link also leaves | Failures in 96 | Mean stay in `TestALinkThatCameBackByLuckSoonLeavesAgain` | Cost |
|---|---|---|---|
| Never | 3 | 13.7 s | |
| Whenever it is doubtful | 0 | 8.6 s | A link with a queue on the way back is given up, and one that loses half drops parcels |
| **For two packets after a return** | 0 | 6.5 s | A link of 30 ms that loses half is given up 16 times an hour, not 13. At 0.7 it is 87, not 60 |
| For 15 packets | 0 | 5.0 s | Not measured; it gains little more |

**Left.** Seed 2008059 is late with 44 of 96 dice under each of these rules. It stays a known issue.

Two storms and two hurricanes of 1,000 nodes give the same summaries with the three fixes as without, and all pass.
