# V4: after a change of uplink, a friend's host was not looked up for 48 to 98 s

**Found by** a tester of the fixes for links.

**Cause.** F47's fix gives a look-up two minutes and allows one at a time. It keeps the name servers that it began with.

**Fix.** A look-up is also known by the time when resolv.conf or the hosts file changed, and has a resolver of its own. Beginning one every 10 s regardless would keep over a thousand sockets open for 64 friends.

**Tests.** `TestNetworkWhoseNameServersAreReplaced`, and the tester's `TestNetworkLooksUpAgainWhileOldNameServersAreSilent`. It costs two calls of `stat` for each round.
