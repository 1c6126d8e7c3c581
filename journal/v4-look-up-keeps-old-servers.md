# A friend's host name is found late after a change of uplink (V4)

**How it showed.** On real processes, two name servers were silent, and resolv.conf then named one that answered. With one search domain a letter took 48 s.
With three servers and two domains it took 98 s. 843aa44 took 7 s.

**Cause.** Since F47 a look-up has 2 minutes. It keeps the servers that it began with, and no other look-up of that name begins until it ends.

**Test.** `TestAFriendIsLookedUpAgainWhileOldNameServersAreSilent` is expected to fail.
