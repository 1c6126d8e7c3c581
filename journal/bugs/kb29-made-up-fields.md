# Made-up landmarks became anchors, and a full table stayed short of fields (KB29)

**Found by** reasoning, in journal/warm-restart.md, and shown with mock members in the simulator. The tests are in internal/mesh/relay/liar_test.go.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Beside eight made-up landmarks, a new node was not found in 2 minutes. | It said hello to the nearest three for good. | If all anchors ignore four hellos and 10 s, they are passed over for 15 minutes. The letter now takes 25 s. | `TestAFewMadeUpLandmarksStopNoMail`, and directory/mute_test.go |
| On a row of 40, 22 of 30 senders never found a new name. | Books tied to the made-up landmarks, which have the lowest ranks, so the halves did not meet. | A neighbour that ignores four packets of news stays tied, and no longer takes a place. | `TestNamesSpreadPastMadeUpLandmarks` |
| A landmark that came while a budget was used up was unknown after the liar had gone. | A refused advert was never told again. | Once a quarter of the budget is free, advert code 2 asks that friend for everything. | `TestALandmarkThatFoundNoRoomIsHeardOnceThereIsSome` |

Overload must not set the first rule off, since further anchors take wider fields. So hellos count only on a way that shows no limit, is shorter than one slow link, and has
processor time. A late yes takes the landmark back and doubles the patience. The last landmark is never passed over.

**Wrong guesses.** One new tie for each mute one was too slow: after 150 s the halves had still not met. Each mute tie now adds one more of lower rank, so they double.
A rule that kept a field wide while its anchors were mute changed no test's result, and was deleted.

**Cost.** A mute neighbour gets a packet every 8 s. A friend on 843aa44 skips code 2, so its refused fields come only when they change. The survey is in kb28-a-faulty-relay-or-landmark.md.

**Left.**

- Three landmarks are tried in each 10 s and 64 are remembered, so 200 still win (`TestManyMadeUpLandmarksStopNoMail`). So would one that answers hellos, which are not signed.
- A full table takes no new field (`TestTwoFriendsCannotFillTheTableOfFields`). A smaller budget for each friend cannot help. One hop from the liar, made-up and true fields come
  from the same honest friend, and a leaf's only friend must be allowed them all. For the same reason one liar is enough to use up that friend's half.
