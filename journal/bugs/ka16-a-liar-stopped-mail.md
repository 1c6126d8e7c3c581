# A member who lied stopped other people's mail (KA16 to KA18)

**Found by** [reasoning](kb28-a-faulty-relay-or-landmark.md), and shown by five tests that were expected to fail. All figures are from the simulator, with mock members.

| Lie | Cause | Fix | Test, and its time now |
|---|---|---|---|
| Hundreds of made-up landmarks, or a table full of made-up fields | The victim reached no true anchor, so it looked like a node that is off. | A node that no anchor confirms, and that has passed over nine mute landmarks or has a friend's budget nearly spent, floods a beacon every 2 minutes. Senders take its key from that, and follow its trail. It also calls for the names that it cannot look up. | `TestManyMadeUpLandmarksStopNoMail`, 46 s; `TestTwoFriendsCannotFillTheTableOfFields`, 3 s; `TestAHiddenNodeAnswersAndWritesFirst`, up to 133 s |
| Posing on the quickest way | Each call laid the same trail. | Relays that have carried a pair on a trail hold its next beacons for 0.5 s, so another way wins. | `TestMailGetsPastAPoserOnTheQuickestWay`, 73 s; 14 of 15 cases of `TestMailGetsPastAPoserOfEitherEndOnEitherWay` |
| A forged notice of a full link | Any member could send one. | Its limit counts only if it quotes the seal of one of the sender's last 8,192 bodies to that name. | `TestAForgedNoticeHasNoOfferRefused` |
| Urgent bodies in another's name, or in thousands of names | A relay had one allowance for each name. | It has one for each link and name, and each link is sure of 64. | `TestNobodyCanSpendAnothersUrgentAllowance` |

**Cost.** A notice with a limit has 4 bytes more, and a busy sender keeps 64 KiB. A relay on 9ca07a8 quotes nothing, so until it is upgraded a sender
is not told the limit of its link, if that lies beyond the destination's anchors. A repeated call takes 0.5 s longer at each relay of the old trail.

## Left

| Lie | Attempt | Test, expected to fail |
|---|---|---|
| Posing as both ends, just past the fork | No honest relay is there to hold a beacon. Having the fork put off those that come by the trail's own link was built, and failed the same one case. | One case of `TestMailGetsPastAPoserOfEitherEndOnEitherWay` |
| Urgent bodies that join the true sender's way before a relay | They come by the same link with the same name. Only a signature on each would tell them apart. The mail goes on as ordinary. | `TestNobodyCanSpendAnothersUrgentAllowanceOnItsOwnLink` |
| Landmarks, true or made up, that confirm a node and then all deny it | Neither end has a sign. Calling for every absent name would pass, but in a blackout those calls would use up each link's ration for beacons. That is reasoned. | `TestMailGetsPastLandmarksThatAllDenyAName` |

A member that draws all of a sender's look-ups was thought to stop its mail. In four places on a row of 40 it delayed it by 16 to 137 s (`TestMailGetsPastAMemberThatDrawsAllLookUps`).

Later work is in [KA17](ka17-more-ways-for-a-liar.md), [KA18](ka18-unsigned-pointers-depths-and-leases.md) and [KJ19](kj19-a-poser-of-an-anchor.md).
