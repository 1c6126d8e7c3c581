# Handshakes in turn, and waits that end with the channel's work

## The problem

[One scheduler](one-scheduler-for-a-channel.md) kept a channel from collapsing, with long timers and rare dials. Three things then took minutes that no bytes explained. All figures are simulated, on the lab's default channel.

- **A fade.** A mast and six homes share 5.5 kbit/s, which five of them keep two thirds busy. The sixth home's letter came 112 s after its path, on average, and once after 7 minutes.
- **A start (KT6).** Eight friends with modems like direwolf's all write as they start. One text in ten took over 329 s.
- **A silence (KU15).** Of 800 random networks with a file, texts and one fault, three fell silent for 60 to 135 s while mail waited.

## Causes and changes

Each row leaves one change out. The fade has 24 seeds, and the start 32.

| Without | Cause that it removes | Fade: link; letter, mean s | Start: median; slowest tenth, s |
|---|---|---|---|
| Nothing | | 8; 28 | 139; 192 |
| Waking links that mail waits for at each frame | A link with no session looked for a turn only at times that it had fixed earlier. Its dials were up to 110 s apart. | 15; 34 | 121; 336 |
| The turn for a handshake's reply | An answer collided with the next in line, and a knock's dial waited to cut in. This row lacks the next one's change too. | 15; 36 | 127; 237 |
| That turn for a new session's first packet | It waited to cut in. | 14; 35 | 137; 212 |
| A spell that ends once all in line could have sent | It took a silence of two timeouts, so a half-busy channel counted as jammed, and timers added up to two minutes. | 10; 41 | 135; 185 |
| Copies that go again as a link returns | The retry found the link busy, and was put off by that whole wait. | 9; 51 | 139; 192 |
| All of these | | 20; 112 | 118; 329 |

**A lull** ends the silences. After four timeouts with no frame, the medium forgets its spell. Mail sees the wait fall, and shortens the timers that had allowed for it. That alone left the longest silence at 110 s: senders also waited on relays' notices of a delay. With those cut short too it is 30 s.

**Cost.** The median text of a start comes about 20 s later with slow modems, since more links come up at once. Texts a minute with 1, 4 and 32 under way, over three seeds:

| | Before | After |
|---|---|---|
| Eight friends at 5.5 kbit/s | 17.4; 19.5; 20.1 | 17.5; 19.7; 20.7 |
| The same with 25% loss | 7.3; 10.2; 6.8 | 7.1; 9.9; 7.7 |
| A ring of eight | 9.8; 12.3; 10.8 | 9.9; 12.7; 10.6 |
| Eight slow modems at 9.6 kbit/s | 5.8; 9.0; 7.4 | 5.9; 9.0; 8.7 |

**Tried.** With no spell at all, the first row falls to 11.2; 4.4; 1.0. A spell that ends a little sooner, after one turn for each in line, was alike. Waking all links, and not only those that mail waits for, gained nothing.

## A friend's airtime

A home fetched 21 kB after a lost disk, from a friend with 10% airtime. The home had airtime to spare, so its timers were short, and the answers to its probes took most of the friend's.
A link now follows its friend's allowance by the frames that it gets, taking the limit to be its own, and timers go by the shorter of the two.

| Minutes, with no loss and with 10% | 9.6 kbit/s | 2.4 kbit/s |
|---|---|---|
| Before | 63 to 83; 62 to 92 | 117 to 173; 154 to 166 |
| Frames as they are heard | 35 to 54; 62 to 92 | 70 to 88; 154 to 198 |
| **A quarter more, for lost frames** | 27 to 35; 21 to 35 | 70 to 87; 59 to 88 |

What is left is airtime. The friend sends 55 to 60 kB, since it also refills the home with its own copies. At 2.4 kbit/s and a key-up of 400 ms that is over 300 s on the air, of which 90 are in hand and 180 come each hour.
A friend with a higher limit is taken to be short too soon, so a retry after its large letter can be some minutes late.

## What stays open

- **A ring's first texts** take 162 s on average, and 229 at most, against 177 and 256. The channel is three quarters full throughout, with 75 kB, of which the directory has about half.
- **Five nodes on UDP radio bridges of 4 kbit/s** all become landmarks before they hear of each other. Their books take 112 s on average, and half of the texts that are offered after 72 s are late. A longer first turn would leave three landmarks, and was not tried.
- **1,200 bit/s with 1% airtime and 10% loss (KT8).** 53 of 120 first texts come within 10 minutes. The sender's part of a start is about 970 bytes in six frames, or 8.1 s of the 9 in hand. A lost frame of 370 bytes costs 2.7 s, which take 9 minutes to come back, and a third of starts lose two frames or more (reasoned).
  So 10 minutes need a smaller start. The hours come from pings that the friend cannot afford to answer, which count as loss and end the session. None of these moved the mean of 21 minutes by over two, or the slowest tenth from about an hour: spacing pings by their cost, holding answers until they can be paid for, and both with a longer life for sessions. That last alone left one seed stuck for 12 hours.
- **Offers beside a used-up radio (KT8).** They are taken with a way round of 0.8 s, in 10 of 10 seeds, and refused with 1.2 s. A relay cannot know that its scouts have arrived. The script of a spare radio held in 6 of 6 runs. It offers in the instant of the repair, when no node can tell that from a lasting cut, so a 429 then is no fault.
- **Gates that idle a thin bridge (KU16)** were not changed. [Both rules that were tried](seeds-that-passed-by-luck.md#gates-idled-bridges-that-a-flood-needed) broke another case.

**Two large towns (KT14)** no longer show their issue: in 11 seeds no first letter took over 14.5 s, and the seed that had failed takes 7.5. With seed 4 and four groups their cold start never comes to rest in the test's time, also without these changes. That was not traced.
