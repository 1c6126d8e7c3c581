# Used links and revoked tokens outgrew a small router (F166)

**Found by** reading, and shown in the simulator: each takes 270 bytes in the tables and about as much in the register, for good.

**Cause.** Nothing refused what would later need a revocation.

**Fix.** Once the register would take the mail's memory, a new link is not traded and `token add` is refused. The register's file says so, as the command does not know the node's budget.
Refusing was first thought to lock the owner out, but a pasted token works. Dropping spent links was not built: an old copy of the folder would bring them back.

**Test.** `TestARouterThatRevocationsFillRefusesLinksAndTokensButNoRevocation`. `TestRevocationsStayWithinTheMemory` now stops where the register says that it is full.

**Cost.** The smallest budget takes about 4,000 used links. A person's renewal is a revocation, so it is never refused, and still adds one.
