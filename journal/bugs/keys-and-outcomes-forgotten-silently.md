# A key was forgotten within seconds, and an outcome with no sign (F67, KL8)

**Found by** a tester, with `kl8_repeated_key_arrives_twice` and `kl8_failure_is_forgotten_before_its_client_hears`. Neither takes a fault.

**Cause.** The sender kept the last 100,000 outcomes, or fewer on a small disk, however young they were. A cursor went on from the oldest that was left.

**Fix.** A keyed outcome that is dropped leaves 62 bits of its tag, and its verdict, for 10 to 12 minutes. A repeat gets that outcome written again, and is not sent.
A node with no room for more refuses new keys. Keys that are still in the table count too, so mail with no key is never refused for this.
A trim writes the hash, or else how far outcomes are forgotten, in place of an outcome that it drops. A page for a cursor below that has `missed`.

**First try.** edbf1720 kept whole outcomes for 10 minutes. That broke the bounds of `TestTheLast100000AreRememberedInLittleMemory` on memory and on a catch-up, and was reverted. The hashes fit within both.
That test's last step needs a sender that has forgotten its keys, so it now waits for that. Without the wait, no repeat would reach the destination whose memory it checks.

**Tests.** `TestAKeyIsKeptForItsLifeWhateverFollowsIt` and `TestACursorThatHasMissedOutcomesIsToldOnce`. The model has no table sizes, so it is unchanged.

**Cost.** By the limits, a disk of 4 MiB takes about 40 keys a second for good, and the largest node 15,000. A key takes up to 16 bytes of memory meanwhile.
A program must look at `missed`. An error in its place would have stopped old programs for good.

**What it leaves.** The destination's ids still go by count alone. They matter only if the sender has lost every copy of the first try.
Once its outcome is dropped, a key with other content is a new message and not an error.
