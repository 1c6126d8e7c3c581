# A forward's new server got no bulletin that was in force

- **Found by** a tester, by reading. The test showed it.
- **Cause.** The file of bulletins sent went by the forward's name alone.
- **Fix.** It also names the server and the person for which it holds.
- **Test.** `TestANewServerGetsTheBulletinsInForce`.
- **Cost.** A new address for the same server repeats those in force.
