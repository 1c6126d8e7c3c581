# A key was forgotten within seconds, and an outcome with no sign (F67, KL8)

**Found by** a tester, with `kl8_repeated_key_arrives_twice` and `kl8_failure_is_forgotten_before_its_client_hears`. Neither takes a fault.

**Cause.** The sender kept the last 100,000 outcomes, or fewer on a small disk, however young they were. A cursor went on from the oldest that was left.

**Fix.** A keyed outcome stays for at least 10 minutes, and a node with no room for a further one refuses new keys. Outcomes with no key are dropped from behind young keys, so such mail is never refused for this.
A row has no time. One record dates each sixteenth of the table. A trim writes how far outcomes are forgotten in place of one that it drops, and a page for a cursor below that has `missed`.

**Tests.** `TestAKeyIsKeptForItsLifeWhateverFollowsIt` and `TestACursorThatHasMissedOutcomesIsToldOnce`. The model has no table sizes, so it is unchanged.

**Cost.** A node takes about 170 keys a second for good with 26 MiB of memory, 11 with a disk of 4 MiB, and 3,300 at most. A program must look at `missed`.
An error in its place would have stopped old programs for good.

**What it leaves.** The destination's ids still go by count alone. They matter only if the sender has lost every copy of the first try.
