# C12: a kept draft went out from another node

**Found by** the tester of the clients: a tunnel on one port led to two clinics in turn, and the second sent the first one's draft with no click.

**Cause.** The browser keeps drafts for an address, and not for a node.

**Fix.** Signing in notes the node's name and network. A draft names the node that it was written for, and waits for that one. Drafts that an earlier release left name none.

**Test.** "a draft is not sent by another node", in mishaps.test.js. It costs nothing.
