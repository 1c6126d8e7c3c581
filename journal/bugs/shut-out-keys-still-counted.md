# Keys that were shut out still counted, and nobody was told (F160)

- **Found by** two testers. A shut-out courier was said to carry, its invitation stood, and the home itself blamed its friends.
- **Cause:** a withdrawal names nobody, so code that knows only a name asked only whether that was revoked. A friend dropped the link before it could say why.
- **Fix:** the notices remember the shut-out keys that the node has used, and `Out` is the one test. A friend answers a genuine dial of any overruled keys with the notice, ever more seldom. The home keeps a withdrawal's part to itself, or the homes behind it would drop it and miss a second one. A role's letter says if its member is barred.
- **Test:** `withdrawn_courier_still_said_to_carry`, `withdrawn_homes_invitation_still_stands`, `left_out_home_blames_its_friends`, `TestAHomeThatIsShutOutIsToldEverMoreSeldom`, `TestARolesLetterSaysThatItsMemberIsRevoked`.
- **Cost:** a home on a way whose packets are shorter than a part is not told.
