# An invitation that was over still acted (F78)

- **Found by** a tester: removed_friend_is_still_welcomed, old_invitation_takes_a_friends_radio_away, revoked_keys_invitation_still_stands, repeated_invitation_cannot_be_withdrawn.
- **How it showed.** A removed friend got the card. Accepting an old invitation cut a radio link. A thief's invitation stood. A withdrawal was never sent.
- **Cause.** A talk followed only removals, and only while it was open. A withdrawal was skipped if the last letter had not left, whatever came before it.
- **Fix.** One function, `follow`, holds each talk against the friend list, the link and the notices. A removal before the welcome has arrived cancels it and says no. A card that comes by invitation only adds addresses. A talk remembers that any letter may have arrived, and a no ends whichever invitation waits.
- **Test.** `TestAFriendThatIsRemovedBeforeItsWelcomeKeepsNoCard`, `TestSwappingCardsEndsAnInvitation`, `TestAnInvitationTakesNoAddressFromAFriend`, `TestAnInvitationEndsWithItsKeys`, `TestAWithdrawalCountsHoweverOftenTheInvitationWasRepeated`.
- **Cost.** An invitation ends too if its sender hears only later of keys that were replaced before it. To say no at every removal was not taken: removing a friend and adding it again would empty the other's list.

## After the fix, an early link voided the welcome

- **Found by** a tester: early_link_voids_the_welcome. Friends that had moved said `friends`, but the accepter lacked the new address.
- **Cause.** The inviter's dial came before its welcome. The link ended the talk, and an ended talk took no card.
- **Fix.** A talk that a link ends still takes the card that answers its owner's word, unless the friend is removed or loses its keys first. An acceptance that is owed goes out before a link ends the talk.
- **Test.** `TestACardCountsThoughALinkCameBeforeIt`.

## After the fix, an invitation dropped a friend's new address

- **Found by** a tester: invitation_drops_a_friends_new_address. Both said `friends`, with no link.
- **Cause.** Eight stale addresses left no room for the live one.
- **Fix.** When they do not all fit, the earliest on the list give way to the card's. Radios never do.
- **Test.** `TestTheOldestAddressGivesWayToThatOfAnInvitation`.
- **Cost.** On a full list, an address that the owner typed can go.
