# A friend could close a node, or stop it as cloned, by a claim (KB31)

**Found by** reasoning, and shown with a friend's answer altered in a test.

**Cause.** A higher mark or term in an answer, an unseen batch in its list, and the boot of the last session were all believed.

**Fix.** A claim must come with something that only the node's keys can make (`maillog/claim.go`). A term is sealed already. A batch is fetched and opened. A mark that goes with no batch is signed, and the signature lies behind the sealed list of friends, which a keeper on 843aa44 stores too. So posing as that release gains nothing. A claim with no proof is struck from the answer, and logged.

The boot of the last session can have no proof, as a liar could replay an earlier boot's. It is no longer heeded. Of two copies, one stops as soon as it writes after the other has.

**Tests.** `TestAFriendCannotStopANodeByAClaim` has six lies, and `TestAFriendCanProveThatAnImageIsOld` the true claims.

**Cost.** Each mark takes the list and about 20 bytes more on the link. A node that is already open goes on answering from an image while one batch is fetched. A bare mark that an earlier release gave out proves nothing.

**Considered.** Believing first and catching up to find out. The liar could then hold up that catch-up until it is given up.

**What is left.** A friend that stays silent delays `expired`, and a real catch-up until it is given up. That is no different from one that is off.
