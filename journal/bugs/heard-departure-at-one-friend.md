# A restart let letters leave on one friend's departure

**Found by** adding [departures](rb7-departure-at-one-friend.md) to the model, and then shown on whole nodes in the simulator.

**How it showed.** A node that cannot write stores a departure at one friend, and waits for the other. It restarts, and sends the letters. After a further restart it hears only the other friend, and the destination has lost its history.
All 39 letters arrived twice. (B2)

**Cause.** A later boot took the letters of a departure to have left, and such letters needed nothing more to leave again.

**Fix.** They wait until every friend has the departure, or until the disk works and they have notes.

**The same mistake elsewhere.** Two refusals gave a false `expired`. One comes before the boot has heard any friend. The other is an old one, of the first of two eras that both have departures. Each is now ignored, and asked for again.

**Tests.** `TestMailLeavesOnNoDepartureThatOnlyOneFriendHasToldOf`, `TestARefusalSettlesNoLetterBeforeAFriendCouldTellOfItsDeparture` and `TestARefusalFromBeforeALaterDepartureSettlesNothing` failed before.
The model has `without/heard-departure-waits`, `without/hear-before-binding` and `without/refusal-before-departure`.

**Cost.** A note for each such letter. A restart no longer gets mail past a friend that is off while the disk still takes no writes.

**Not changed.** A boot whose friends relay for 20 s and answer nothing about its copies goes on without them. To wait would stop all of its older mail behind a friend with no store.
