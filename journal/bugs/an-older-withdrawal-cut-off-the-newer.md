# An older withdrawal cut a home off from the newer (F156)

- **Found by** a tester. Letting a home back in cut off the homes behind it for good.
- **Cause:** the two withdrawals crossed a link in either order, and the older one dropped that link.
- **Fix:** gossip begins with the parts that let either end of the link back in. That helps a friend on 0.7 too. The first form put first whatever kept either end, and still failed the script: the older withdrawal keeps the far end as well.
- **Test:** `TestNoOlderWithdrawalShutsOutAnEndOfTheLinkOnItsWay`, `second_withdrawal_cuts_off_the_returning_homes_friend`.
