# An invitation's state was false (F81)

- **Found by** a tester: dropped_invitation_is_said_to_wait, acceptance_in_time_is_called_withdrawn, acceptance_past_a_full_list_leaves_a_false_friend, invitation_gets_no_courier.
- **How it showed.** A dropped invitation was `sent`, an expired one `withdrawn`, and a home kept a friend that had no room for it. No courier carried any.
- **Cause.** There was one no for every cause, and none for a full list. Acceptances reserved no place. No letter asked for couriers.
- **Fix.** An invitation that finds no room is answered, and is then `undelivered`. A no says if expiry or a full list caused it. An acceptance reserves a place, and is taken back if a card takes that. Every letter asks for couriers.
- **Test.** `TestAnInvitationThatFindsNoRoomIsUndelivered`, `TestALateAcceptanceMakesNoFriendOnEitherSide`, `TestAnAcceptanceHasAPlaceOnTheListOrIsTakenBack`, `TestEachLetterAsksForCouriers`. The test of a flood allowed no answer, and now allows 256.
- **Cost.** Up to 256 such answers wait at one time. A name beyond those, or one on 9ca07a8, is still shown `sent`.
