# Short packets, trains and turns

## The problem

Eight friends at 5.5 kbit/s passed 18 texts a minute on an ideal channel, but 9 with key-ups and collisions. A half-duplex hamlet collapsed, and a rationed radio needed minutes or an hour for its first text.
Figures are simulated unless marked, and each command begins with `voltmesh-lab radio`. [The manual](../internal/wire/README.md#thin-links) has the forms.

**The floor.** The channel carries 41 kB a minute. A frame costs 12 bytes of preamble, 30 of key-up, and 45 in the mean wait for a slot. So 15 texts a minute leave 2,750 for each.
A text of 200 took 2,830 bytes in 15.7 frames, which is 4,000. One frame in six collided, and a lost acknowledgement made the other side repeat too: nodes saw 25 to 40% of their parcels go unanswered.

## Eight friends

The rows add up. Each is the mean of six seeds of `channel`, in texts a minute with 1, 4 and 32 under way.

| Step | Texts a minute | Bytes a text, with 1 | Collided, % | With 25% loss |
|---|---|---|---|---|
| Before | 9.0; 10.9; 11.2 | 2,900 | 16 to 21 | 4.3; 4.3; 4.0 |
| Short packets | 9.3; 11.1; 10.8 | 2,730 | 16 to 21 | |
| Trains, with a common text | 10.4; 12.2; 12.4 | 2,610 | 14 to 22 | |
| The line-up | 15.3; 17.7; 18.3 | 2,090 | 1 to 2 | |
| It lists every friend that gets a parcel, and cutting in is rarer | 15.7; 18.6; 19.6 | 2,020 | 1 to 3 | |
| Both keepers get a letter as an enclosure, so their bytes are the same | 17.1; 18.8; 20.0 | 1,870 | 2 to 3 | 5.8; 7.9; 7.5 |
| A node whose train is still in its modem takes no second turn | 17.6; 19.0; 20.3 | 1,830 | 1 | 6.6; 8.5; 8.9 |
| A train of the first in line shows that the own one has left | 17.4; 19.3; 19.7 | 1,840 | 1 | 6.7; 9.3; 9.2 |
| An answer is not late until its friend has had two turns | 17.4; 19.4; 20.9 | 1,840 | 1 to 2 | 7.2; 10.0; 10.2 |
| **One length of a turn for all** | 17.7; 19.7; 21.5 | 1,820 | 1 | 7.1; 10.1; 10.8 |

Other channels, before and after the sixth row:

| | Before | After |
|---|---|---|
| Ideal | 18.4; 22.3; 26.4 | 22.7; 24.0; 25.4 |
| Four friends | 10.0; 13.5; 16.0 | 17.6; 19.7; 21.9 |
| A ring of eight | 4.4; 7.0; 5.8 | 9.5; 12.3; 11.9 |
| 9,600 bit/s, a key-up of 400 ms for each frame, slots of 100 ms | 1.9; 2.2; 1.1 | 8.7; 10.6; 10.7 |
| The same with bursts, as direwolf sends them | 5.7; 12.7; 16.8 | 9.1; 14.0; 17.7 |
| Median wait at 5.5 texts a minute | 16 to 24 s | 5 to 7 |

Eight **real** processes on the default channel passed a first text after 7.2 s, and then 16.2 and 16.8 a minute with 1 and 4 under way, in one run of four minutes.
Through eight real direwolves, the three texts of `eight_friends_jam_their_channel` took 20, 108 and 27 s, in one run on a busy machine.
Three upgraded real processes and two of 0c78beb7 passed texts in each direction on one ideal channel.

### Why a list in every frame

A node cannot sense the carrier, and hears a frame only at its end. The earlier rest followed the node's own loss, so it settled where loss was 15 to 20%.

| Option | Result |
|---|---|
| The addressees of a train rest for their place in it | No gain: 10.4 against 10.5 |
| A fixed cycle of all nodes (reasoned) | Each idle node costs a second, since silence shows only after the longest frame. |
| The second in line hands over its frame while the first is on the air (reasoned) | That frame cannot answer the first, and its list lacks those whom the first adds. |
| **The sender lists who is next** | Any frame that is heard repairs a node's state, and an idle channel has none. |
| A node leaves the line while it awaits an answer | 12.1 a minute, as 19% collide when it cuts in again |
| It always stays in line for that | 17.3 against 17.1, but a lone text takes 52 frames in place of 17, mostly turns passed on |
| **It stays if its train had a packet and three others wait** | 17.2, and 16 frames. With four: 13 frames, but 4% collide among four friends. |
| A turn that waits for two exchanges, or 0.3, beyond the longest frame | Each gains a little on one kind of modem, and loses on the other. |
| After a node has cut in, the others wait for the one whose turn it was | No gain |
| Parcels packed to the room that is left in the train | No gain |
| No patches, so that an entry's two copies are the same too | 16.8; 18.0; 17.3 against 17.1; 18.8; 20.0 |

## Tags

| Tag | Bytes | Why that suffices |
|---|---|---|
| A datagram's, from end to end | 16 | Unchanged. |
| A link's, at 64 kbit/s or more, and in every handshake | 16 | Unchanged. Such a link refuses short packets. |
| A short packet's | 8 | It is BLAKE2b under a key that serves one packet, so only a guess can pass, once in 2^64. The receiver checks 64 wrong ones a second at most: 2^-33 for a year of trying. |

Cutting Poly1305 to 8 bytes would have given about 2^-34 for each try. Twelve bytes of BLAKE2b would match Poly1305's own bound with no ration, and cost a third of the gain.
One forged short packet would count as the friend's: it could carry adverts, a keeper's frame or a direct datagram. It opens nothing, and does not help with the next.
The ration lets someone who knows a session's index keep short packets out. The sender then falls back to long ones after three timeouts.
The earlier doubt about one-byte numbers was that a wrapped one would acknowledge the wrong packet. The tag now covers them in full.

A common text is looked for only in a node's own copies. Otherwise a member could have packets relayed, and read a right guess from the length of a train.

## A hamlet

On a full-duplex radio, a text of 110 with its receipt went from 577 bytes to 539 (`hamlets --seconds 150 --load 0.05 --from 21`). The p99 went from 12.8 s to 10.4, and from 5.2 to 4.4 after the first minute. Of 387 bytes of envelopes in one run, the question had 90, the answer 53, the body 170 and the receipt 54.
Across those, the text is 110, four tags 64, certificates for first letters 43 and addressing 60. Three frames add 45 each, of which IP and UDP are 28. **So 350 is out of reach** while a letter asks first and each datagram has a tag of 16 (reasoned).

A half-duplex radio with collisions carries about 450 bytes of envelopes a second, and these texts need 400 to 440. Any backlog then grew by itself: senders timed out, and looked their correspondents up across the same queue. That took 18% of it.
The rows are `hamlets --half-duplex --nodes 200`, with seeds 1 to 5. Seed 1 offers 1.15 texts a second.

| | Median, s | Refused, of 1,547 |
|---|---|---|
| Short packets and turns (four seeds) | 67; 43; 42; 40 | 328 of 1,339 |
| **All** | 26; 16; 20; 10; 10 | 101 |
| Without waiting two silences before a look-up | 99; 33; 49; 11; 9 | 272 |
| Without counting the friend's turns in a queue's wait | 29; 12; 35; 15; 10 | 158 |
| Without filling frames from behind a long packet | 25; 13; 26; 13; 10 | 129 |
| All, `--ideal` (four seeds) | 13; 5; 7; 7 | 18 of 1,339 |

The p99 of what arrived is 20 to 56 s, and 14 to 50 s on an ideal channel. **The target of 20 is missed** on most seeds. Brief fronts save 10 bytes a text (counted, not run alone).

## A rationed radio

`pair --kbit 1.2 --airtime 1 --plays start`, 64 seeds. A start nearly fits the allowance, and each further 150 bytes cost 200 s.

| | Within a minute | Within 10 | Slowest, s |
|---|---|---|---|
| Before | 0 | 45 | 3,484 |
| Short packets | 2 | 35 | 4,122 |
| + trains | 8 | 8 | 2,665 |
| + a keeper's session does not wait behind other upkeep | 24 | 37 | 4,027 |
| + the line-up, with no turns passed on | 41 | 41 | 3,327 |
| **+ a question that comes before any friend is heard is kept** | 63 | 64 | 437 |

With 10% loss, 22 of 64 are within ten minutes, where 9 were.

## Wrong guesses

- Trains were expected to do most. They gained a tenth, since each collision then lost more.
- A file sometimes took twice as long, and the timers were blamed. Its bodies went by way of a third node on the same channel. They now take the destination's own link.
- Mixing upkeep into a hamlet's mail parcels gained nothing that could be told from chance.

## What is left

- Two friends still take 8 frames for a short text, and about 725 bytes (795 on real processes). [The reasons](fewer-frames.md#what-is-left) stand.
- A file's copies are longer than a frame, so they have no common text and cross twice.
- One pair of nodes in 256 has the same station, and contends for its turns. Nodes that cannot hear each other were not simulated.
