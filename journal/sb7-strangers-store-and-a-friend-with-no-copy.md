# A stranger's store passes a friend that has no copy (SB7)

**Found by** the tester `t3-fix-store`, on real processes, with `upgrade_strangers_store_passes_a_friend_with_no_copy.py`. A node was given another's `data/` of e73af8b at its upgrade, while its only friend in reach was new or had lost its disk. It listed the other's mail.

**Cause.** Such a store does not say whose it is, and is converted unless something contradicts it. A friend with no copy is no better a witness than one that is off.

**Not fixed, and not tried.** Asking for a friend's proof would refuse it, and would also close every node that upgrades on its own store with such friends, until its owner makes `data-is-mine`. The README's known issue now includes this case.
