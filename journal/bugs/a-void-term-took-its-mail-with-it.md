# A void term took its mail with it

- **Found by** a model, by reading, and then shown in the simulator.
- **How it showed.** A node was restored, lost its disk again, and gave up its friend with a clock that was an hour behind. When the friend came back, the node had it erase the last copy of delivered mail.
- **Cause.** The friend's term was the higher one, and so [overruled](../friends-room.md#giving-a-friend-up). That is meant for a catch-up that died on this disk, which has all that the friend has. After a further loss it has not.
- **Fix.** If the friend proves that term, the node catches up. The term is still overruled there, and the mail comes back as `recovered`. A copy is still erased if there is no proof, or if the friend had already answered this boot in the same life, as the catch-up would then stop the node as a clone.
- **Tests.** `TestAFriendThatWasGivenUpBringsBackMailThoughItsTermIsHigher`. The model has both ways, and `ok/returns*` hold.
  In 200 drawn variants, with a dead or an opened catch-up, later mail, a cursor and power cuts, all failed before and none does now. With right clocks none failed before either.
- **Cost.** This catch-up is not put off. If another friend is away, the node waits until that is back or given up again.
- **First try.** Catching up only if all other friends answer. Otherwise the copy was still erased, and a wait harms less.
