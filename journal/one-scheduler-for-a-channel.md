# One scheduler for a radio channel

## The problem

Eight friends on one channel of 5.5 kbit/s never passed a first text, once the lab had key-ups and collisions. Without those it took 266 to 294 s, the idle channel was 23% busy, and under load they passed under one text a minute.
Each of the 28 links acted as if the channel were its own. Lateness caused resends, new handshakes and copies for further friends, and those caused more lateness.

All figures are simulated with `voltmesh-lab radio channel`, unless they say otherwise. "Ideal" is `--ideal`. The default channel has [key-ups and collisions](radios-in-the-lab.md).

## The study

A prototype had tried these in turn, on an ideal channel with three seeds. It broke six tests, and had one medium for each node.

| Option | First text, s | Idle % | Texts a minute |
|---|---|---|---|
| None | 271 to 288 | 24 | 2 to 3 |
| One frame in the radio at a time, and timers that stand still | 151 to 172 | 23 | 5 to 6 |
| + upper timers add the busy time; no prices; no extra keepers | 117 | 23 | 11 |
| + handshakes in turn, mail's first | 41 | 23 | 11 |
| + one budget of pings | 41 | 2.2 | 12 |
| + one landmark, two fixed keepers, a pause after late answers | 42 to 47 | 2.2 | 13 |
| + a single copy, which weakens a promise and was not built | 46 | 2.2 | 22 |

Shorter mail timeouts gained nothing there, and nor did sending acknowledgements first. Rarer dials, longer timeouts and a lower `bit_s` did not cure the collapse.

## What was built

- **A medium** for each radio ([medium.go](../internal/mesh/link/medium.go)) replaced each link's pacer, window, key-up measure and dial gap on radios. Links on wires do not meet it.
- **Timers** run at a quarter of their speed during any frame, and adapt to how late answers have been.
- **A rest** after each turn, counted in the frames of others, keeps modems from contending.
- **Handshakes** wait for a random silence, unless mail waits for that friend. A new session needs no pings, as the handshake has shown both directions.
- **Pings** of all links together cost as much as those of one. They can now be half an hour apart, so a sender steps its key only once the friend has seen the last one.
- **Above the link,** timers add `MediumWait`, a node keeps to two keepers and asks no third for lateness, links have no price, and the friend of lowest rank is the landmark. A link counts as thin as its share of the channel.

## Each step

The rows add up. Texts a minute are with 1 and with 32 under way for each pair, on one to three seeds.

| Step | Ideal | Default channel | Collided, default |
|---|---|---|---|
| Before | 0.4; 0 | 0; 0 | 75% |
| The medium alone, with a rest of a fixed time | 5.8; 5.0 | 1.0; 0 | 36; 50% |
| + the layers above | 14.3; 14.4 | 4.2; 0 | 33; 49% |
| + the rest counted in frames, and upper timers that may wait 200 s | 14.5; 16 | 6.0; 5 | 17; 25% |
| + the inbox does not wait for its own copies | 14.5; 23 | 6.0; 10 | 17; 23% |

The first text took 24 to 64 s until an offer itself hurried its friend's link, and 5 to 13 s after that.

### The rest

| Option, default channel | Texts a minute, 1 under way | Collided |
|---|---|---|
| A fixed time of 1; 2; 3; 5 rounds | 4.2; 4.5; 3.7; 2 | 33; 16; 10; 10% |
| 0.7; 1; 1.3 frames for each talker | 3.4; 5.2; 6.2 | 52; 32; 20% |
| 1.3 frames, and a silence of 1.3 usual frames counts as one (chosen) | 6.0 | 17% |
| The same, but silences between frames do not count | 5.0 | 16% |
| Several links send in one turn, up to one full frame | 4.1, and 0 under overload | 45% |

A node cannot sense the carrier, and hears a frame only at its end. So a rest in seconds releases many nodes during one long frame, and a rest in frames releases one.
The rest follows the node's own loss, so it costs nothing on an ideal channel. It cannot tell noise from collisions, so it follows the talkers too: a lone sender on a noisy channel hardly rests.

A window of 1, 3 or 8 unanswered parcels gave 5.3, 5.9 and 6.0. Timers at half speed, a quarter or none were alike. Sending a lost frame again at once, in place of a ping that asks first, cut the median wait at 25% loss from 18 to 13 s.

### Modems that send several frames after one key-up

Eight friends at 9,600 bit/s with a key-up of 400 ms and slots of 100 ms stand for direwolf's defaults. With one parcel in each turn they passed 1.6 texts a minute, or 3.3 with 4 under way.
A node now sees from overheard frames that modems send bursts, and then serves several links in one turn: 5.1 and 9.7. Modems that key up for each frame stay at 1.1 and 1.7, with over 40% of frames colliding. A longer rest did not help them.

## A narrow uplink

Twelve friends behind 8 kbit/s sent 2,800 bytes of copies for each text, as each late keeper was replaced by a further one. Nobody tells the node its rate.
But answers on all links are late, and come in the order of sending, so the bytes between two of them give it: most estimates were within 5% of the truth. A medium then paces all links that are no radios.

| `radio uplink`, one seed, 6 minutes | First text, s | Idle % | p99 at 8 a minute, s | Texts a minute: 1; 32 under way |
|---|---|---|---|---|
| Before | 50 | 18 | 13 | 13; 23 |
| Pacing, and rare pings | 44 | 8.6 | 5.6 | 36; 50 |
| Two keepers, longer timers above the link, and rare pings | 41 | 7.7 | 6.3 | 51; 90 |
| **Both** | 41 | 7.1 | 3.0 | 57; 95 |
| Both, and parcels of at most 0.25 s | 39 | 6.9 | 4.0 | 57; 74 |

Friends see a quick wire, so a field in bare frames asks them to ping every 20 s. A NAT would forget a longer pause. At first the rate crept up with every packet, and an idle home soon believed in 27 kbit/s. It now creeps only while there is a backlog.
The links keep their prices, so that others' mail avoids such a home. The shared window and the turns of tries in `uplink.go` and `upkeep.go` stay: they serve wider uplinks, and the time before a rate is known.

## Wrong guesses

- **Overload was blamed on the senders.** Refusing sooner and a smaller window for each name changed little, and longer timers made it worse. The cause was at the receiver: an inbox takes no letter while its own copies are a second behind, which on a shared channel they always are. So bodies timed out and came three times.
- **A node's links were taken to show the size of the channel.** In a ring of eight that all hear each other, 62% of frames collided. Session indexes in overheard frames now give the count, and it is 16%.
- **Holding handshakes back for two rounds after any mail** sped few first texts, and drew the start out. It was dropped.
- **A key-up that was assumed until measured** also slowed the pacing, so a link took too long to move to a quick spare radio. It now lengthens only timers.
- **A busy time that ended with the first long silence** let all upper timers fire together at 25% loss. It fades instead, as the study had warned.

## Airtime

An image of the machine that is put back renews the allowance, and nothing can tell. So a radio sends less, such that one renewed allowance still fits the hour.

| Option | Cost |
|---|---|
| A fifth at once, and three fifths evenly | A letter of 5.7 kB at 9,600 bit/s and 1% no longer goes at once, and the promise of a quarter changes |
| **A quarter at once, and a half evenly** (chosen) | A backlog takes half as long again |

A letter of 20 kB crosses such a link twice, as a copy and as a body, in about 44 s of airtime. No saving in the link makes that fit the 36 s that 90 minutes now give: parts that filled their frames would save 7% (reasoned).

At 1,200 bit/s and 1%, pings every 75 s had taken most of what came back, and every parcel had waited until a full frame could be paid for. Pings now take a tenth, and mail waits only for its own size.

On an ideal channel the first text then took under 20 s. With key-ups and collisions it took 5 minutes to 3 hours, and later texts never came.

| Option, 12 seeds | Within 10 minutes | Slowest |
|---|---|---|
| Upper timers add the wait for one frame's airtime | 1 | 3 hours |
| They add up to an hour once half of the allowance is gone | 6 | never |
| The ration on repeats spares a node's own stream to its keeper | 1 | 48 minutes |
| **Both** | 7 | 83 minutes |
| Both, and upkeep waits until 70% or 90% of the allowance is back | 1; 0 | 56; 112 minutes |

Half of the allowance proved too early at 9,600 bit/s, where mail then slept for minutes after a fade with airtime in hand. The timers now add four times the wait for one full frame, which is about the same at 1,200 bit/s.

The ration had taken segments of equal length for repeats, and each gap stopped the stream. Holding upkeep back failed because a keeper's session is upkeep, and mail waits for it.

## Real processes

One run each, of 6 minutes, on a busy machine. On an ideal channel, eight friends passed a first text after 5.5 s, idled at 0.3%, and passed 15.5, 20.8 and 20.2 texts a minute with 1, 4 and 32 under way.
On the default channel the first text took 19 s, and 9.3 texts a minute passed with 4 under way. An overload passed only 2.7 in those first minutes, since each node had let in eight letters whose copies went first. It now lets in four, and six simulated minutes pass 4.5 to 7.7 in place of 3.2 to 7.3.
Through eight direwolves at 9,600 bit/s, a first text was delivered after 37 s. Of eight more that were offered together just then, seven took 160 to 340 s, and one had not come after 400.
Two upgraded nodes and one each of 0c78beb7 and 9ca07a8 passed mail in every direction on one channel of 9,600 bit/s, and lost no link.

## The result

Seeds 11 to 13, with copies kept at the correspondent too. Two storms of 300 nodes with no radio gave the same figures before and after.

| Eight friends | First text, s | Idle % | Texts a minute: 1; 4; 32 under way | 50 kB, s |
|---|---|---|---|---|
| 5.5 kbit/s, ideal | 4.7 | 0.7 | 18.7; 22; 25 | 235 |
| 5.5 kbit/s | 6 | 0.7 to 1.4 | 8.6; 11; 11.4 | 360 to 660 |
| The same with 25% loss | 14 to 24, and over 200 on other seeds | 1.6 to 2 | 4.8; 6.2; 5.8 | 620 to 790 |
| 1.2 kbit/s, measured for an hour | 22 to 45 | 1.3 to 3.2 | 1.5; 1.8; 1.8 | 1,900 to 5,500 |

## What is left

- A whole start of eight friends is still about 100 kB. If all eight write at once in its first minute, their texts take 1 to 5 minutes on the default channel.
- In a ring of eight, a first text across four hops takes 2 to 7 minutes, mostly for the directory.
- Radio bridges that carry UDP are not overheard, so they get only what a narrow uplink does.

## Marks, and an old image

A friend exposes an old image only if it has heard how far the log had come. To spare the channel, those marks first waited two minutes for each friend, in place of one minute in all. A second reading showed the price.
One of six friends on an ideal channel of 9.6 kbit/s reads a letter, and is put back three minutes later. The first column counts the seeds, of 8, in which a reader with no cursor gets that letter again. The others are of eight friends at 5.5 kbit/s. All is simulated.

| Marks wait | Repeats | Texts a minute with one under way: ideal; with collisions | Control traffic at 5.5 texts a minute, ideal |
|---|---|---|---|
| Two minutes for each friend | 6 | 18.6; 8.5 | 2% |
| One minute | 0 | 14.8; 5.3 | 13 to 16% |
| **That long only while the node keeps writing** | 0 | 18.6; 8.8 | 8 to 10% |

With four of the five friends off, 7 of 8 seeds still repeated, where 0c78beb7 had none. That had four causes.

| Cause | Now | Repeats of 8 without it |
|---|---|---|
| The node opened 10 s after its boot, and its first dial often left later than that. | It waits until each friend has had three dials, for five minutes at most. | 7 |
| A node that kept writing held its marks back, even on an empty channel. | They wait a minute, and four times `MediumWait` more. | 5, with a busy node |
| On a crowded channel, the first friend to answer may know nothing of the last minutes. | An answer that is behind the node's own disk does not end the wait. | 3, with an image of 90 s |
| Mail for a friend that is off took every dial, so the others were never tried. | After eight dials it lets untried links go first. | None, but a lone start ran into its bound |

| Eight friends at 5.5 kbit/s, seeds 11 to 13 | First text, s | Idle % | Texts a minute with one under way: ideal; with collisions | Control traffic at 5.5 texts a minute, ideal |
|---|---|---|---|---|
| Before | 4.7 to 6.7 | 0.7 to 1.0 | 18.6; 9.1 | 8 to 9% |
| Marks after a minute, whatever the load (one seed) | | | 14.8; 5.5 | |
| **As above** | 4.7 to 6.7 | 0.7 to 1.3 | 18.6; 8.6 | 11 to 12% |

The price is in restarts. A node with five friends that are all off opens after three minutes. The rows below are of eight friends that were writing until they went off, on the default channel, and give the first text of eight seeds.

| | All restart, s | One restarts, s |
|---|---|---|
| Before | 12 to 21 | 15 to 196, median 82 |
| An answer that lags never ends the wait | 29 to 560 | 43 to 212 |
| **It does if that friend has restarted too** | 12 to 28 | 36 to 148, median 116 |
| The same, and the others are asked through the mesh | 12 to 28 | 43 to 212, median 124 |

One signed mark that all friends overhear would cost a frame a minute at any load. It needs a packet outside the links' sessions, and was not built. So on a crowded channel, an image that is younger than the marks goes unnoticed if the friends with the latest copies are off, or if another that has restarted answers first.
