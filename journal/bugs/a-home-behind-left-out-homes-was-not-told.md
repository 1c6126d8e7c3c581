# A home behind left-out homes was not told

- **Found by** a tester, on real processes: `left_out_home_behind_left_out_friends_is_not_told`.
- **Showed as** a status with no trouble, and mail that waited for a name that was "off or mistyped".
- **Cause.** Only a node that holds a withdrawal answers a left-out dialler with its part. A street of such homes has no link to one, but for the first.
- **Fix.** A home passes that part on to its friends in each session, and nobody acts on it. A long withdrawal has many parts, and this one may not cover the friend. That friend's status then says that it *may* not be listed, until the withdrawal itself arrives.
- **Also.** A sender was told that a left-out name needs new keys. It now names both causes.
- **Test.** That script, and `TestAHomeBehindLeftOutHomesIsToldOfTheWithdrawal`.
- **Cost.** Up to 1 kB for each session between such homes. A home on 0.7 is not told.
