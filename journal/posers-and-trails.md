# Mail gets past a member that poses as its destination

**Problem.** Voltages are not signed. Any member could hold another's field, draw its mail from afar and drop it, for as long as it liked
([KB28](bugs/kb28-a-faulty-relay-or-landmark.md)). The cure had to leave electric routing as it is, cost next to nothing with no liar, and link with 891f273.
Every figure here is from the simulator, with mock members.

## Options

Only the last was built. The others were set aside by reasoning.

| Option | Cost | Verdict |
|---|---|---|
| Signed adverts, with a hash chain for distance | About 250 bytes for an advert of 8, always | A chain counts hops, and a voltage is a sum over all ways. |
| The sink sees a friend above it, and signs a ceiling for its field | Nothing until then | A quiet poser beside the sender is never seen by the sink. The sign is kept, as one of the triggers. |
| Twins go by way of a landmark, and the anchor retraces the last hello | A route at each relay for each hello | A poser can hold landmarks' fields too, and hellos follow those. |
| A relay asks the sink for a signed nonce, and distrusts a link that brings none | A signature for each doubting relay | It acts on a missing proof. A relay of 891f273 brings none either, nor does an honest relay that is itself misled. |
| **Both ends flood a signed beacon, and follow the links by which those came first** | Two floods of about 220 bytes a link, after a long silence | It needs no field at all, and acts only on a proof that has come. Nobody is blamed. |

A liar cannot pass a beacon on before it has come. So it is on a **trail** only if it is on the quickest way, and its power shrinks from anyone's mail to the mail that it would relay anyway.
Only the packets of the caller and the called take trails. If all did, one call from a liar would take a clinic off electric routing.
A later sender who has the trail already uses it with no flood.

Serials need no clock or disk. A node that is given a stale beacon hands back its newer one, which thus reaches a restarted origin, and that goes past it.

## Results

"Without" is the same build with calls turned off. The tests are in internal/mesh/relay/poser_test.go.

| Case | Without | With |
|---|---|---|
| A line of 10, a loud leaf in 6 places, 5 seeds | Failed; KB28 has the counts | 30 of 30, in 24 to 44 s |
| Three coasts of 60. A leaf beside either end, quiet or loud, with the anchors or not. 4 kB and its receipt. | 11 of 24 within 4 minutes, and none of the 12 beside the sender | 24 of 24 |
| The same at 300 (`-posed-nodes 300`) | Not run | 24 of 24. The 12 that were held up took 25 to 33 s. |
| Four coasts of 200. The loud poser is an ordinary node: a friend of either end, or anyone. Played once, and not kept as a test. | 9 of 36 within 2 minutes | 36 of 36, in 35 s at most |
| The victim writes first, or a friend writes to it | Failed | Passes; the victim's letter takes 25 s |

Later letters, either way, take about as long as with no liar. After 10 minutes the trail ends, and one letter waits again.

## When to call

This was the hard part, since everyone hears a call. These are hurricanes with no liar: `gen --nodes 500 --weather hurricane`, seeds 71 to 73.

| Call after 20 s of silence, if | Calls | Control bytes a second |
|---|---|---|
| Never, as before | 0, 0, 0 | 84, 72, 82 |
| No landmark has said that the name is absent | 16 in the third; the others were not played out | Not read |
| Its field is here, or landmarks go on saying that it is listed | 16, 38, 17 | 99, 147, 113 |
| **Its field has been here all that time. A listing alone must last 2 minutes.** | 0, 0, 1 | 84, 72, 84 |

With the last, the reports of two hurricanes and of three storms are the same as before, byte for byte. In the third hurricane p99 went from 410 to 416 ms, and 99.76% came within 2 s in both.
`survey --from 1 --seeds 16 --nodes 100` has no call, and prints the same lines. A hurricane of 2,000 nodes, seed 81, has no call either.
The fault search is harsher: 300 seeds from 7100000 tried 12 calls, and pass as before.

## Wrong guesses

- **A listed name is up.** Landmarks answered so for over 20 s about names that a cut had taken away.
- **Any word from the peer ends the suspicion.** Twins of questions did get past a poser now and then, and were answered, while no body did. Beside the sender, 5 seeds of 5 never called. A friend's copies would do the same. Now only the outbox's own progress ends it.
- **The watch on a name can hold the suspicion.** A watch ends whenever the name is heard or found again.
- **A restarted node need only go past its old serial.** Its call had been dropped as stale, so the new beacon must repeat it. One seed in three showed that.
- **Landmarks could be made to say "absent" of unknown names,** so that their silence would be a sign. That changed traffic with no liar, and the sink's own sign serves the same case.

## Left

The first of these has since been [mostly ended](bugs/ka16-a-liar-stopped-mail.md).

- A poser that is on the quickest way, and passes beacons on, still drops that pair's mail. `TestMailGetsPastAPoserOnTheQuickestWay` is expected to fail. Mail does get past if a way round begins at the poser's own friend (26 of 26 runs), and not if it begins earlier, short of the sender (0 of 12). None of the 36 ordinary posers did so, but a hub or a bridge would, and so would two liars with a fast link of their own.
  The next step is for a repeated call to have relays hold back the beacon that comes by the trail's present link. That needs a trail for each pair, or one caller would turn everyone's.
- Beacons do not cross a node of 891f273.

These are reasoned, and have no test:

- A sender calls only for a name that seems to be up. A liar that has it seem absent, or draws all of the sender's look-ups, is not got past. Signed pages would end the first.
- A liar's own beacons, one in 5 s, and the answers to them can use up the ration of a link under about 50 kbit/s.
- A node calls for three names a minute. So a loud poser's victim reaches its many correspondents slowly, though all of them reach it.
- A trail is one path, and feels no prices.

## Calls when the power returns

Hurricanes of 8,000 had up to 16% more control traffic than at 891f273. `sim --causes` then showed beacons in one spell only, the 10 s after the power came back:
17 packets a node at 1,200 nodes, and 71 at 4,000. So their cost to each node grew with the size.

An excuse was noted only at a try, and tries of an absent name are up to 30 s apart. The last excuse was 29.7 s old when the name's field came back, and the first try then
called at once. Now the time between two looks counts only if neither finds an excuse, and a suspect is looked at whenever fields change.
The hurricane of 1,200 has no beacon, nor has one of 1,000 with a blackout of 180 s. That of 4,000 still has one flood, or 9 packets a node, which is not traced.

A link's ration was 5 a second. That allows 45 packets a second at a node with nine friends, and as many answers, which alone would fill a core of 40 nodes. Names that are silent for lag
are called for after two minutes, so that could have fed itself. The gap is now 0.5 s, or 500 times the lag. The price is that fewer liars can use up a link's ration: about five, by arithmetic.
