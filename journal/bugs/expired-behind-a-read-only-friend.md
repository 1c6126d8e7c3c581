# `expired` went back to `unconfirmed` after one lost disk

**Found by** a model, which noticed that the known issue named only `delivered`.

**How it showed.** The sender's only friend held a letter, and then could not write. Minutes later the letter was `expired`. The sender lost its disk, and said `unconfirmed` until the destination was back.

**Cause.** [The wait for a friend that can write](delivered-behind-a-read-only-friend.md) covered only letters that were taken.

**Fix.** A refusal of such a letter counts as not yet final, as while its couriers are away. That stops the letter, so later mail goes on.

**Not chosen** (reasoned). Skipping the report, as with no room. A refused letter that is still pending would hold up all later ones.

**Test.** `TestALetterWithACopyDoesNotExpireWhileNoFriendCanStoreThat`. The model is unchanged, as it lets any answer be late. 900 seeds aimed at disks, from 2802000, break no promise before or after.
On real processes, `kl3_delivered_goes_back_to_pending` with a deadline of 3 s showed the bug before the fix, and not after it.

**Cost.** Such a letter stays `unconfirmed` until a friend of its sender can write, as the manual already said.

**Left** (open). Either state is still taken back if friends fail or are cut off just as it is written: `TestDeliveredOutlastsALostDiskIfItsFriendFailsAtThatWrite` and `TestExpiredOutlastsALostDiskIfItsFriendFailsAtThatWrite`. Two ways were only reasoned:

- Hide that outcome, and write it again later. Cursors pass it meanwhile, so a crash at the wrong moment would hide it for good.
- Give the failing friend a gist to keep in memory. That would pass the first test, but helps neither after a cut nor once the friend restarts.
