# Tests lost their ports

**Found** when `TestRejoining` failed in a full `go test ./...` beside other work: "address already in use".

**Cause.** Five tests asked the kernel for a free port, let it go, and used it later. A lab that is killed also loses its relay's port and its nodes' API ports, and needs them again when it rejoins. All those came from the range that Linux gives to any outgoing connection.

**Fix.** `internal/lab/port` gives ports below that range, each with a claim (an abstract socket) that other labs and tests respect. On several machines a node's API is at the node's own loopback address and the relay's port, so a lab that rejoins needs one port. The audit already holds its ports for the whole run.

**What is left.** Another lab on the same machine can draw the port of one that is dead just then, with a chance of 1 in 10,000.

**Test.** `TestNoPortIsGivenTwiceThoughNothingListens`. The failure itself was not reproduced.

**Another failure by chance.** A browser test looked for the row "home-12", and from 2:00 to 2:59 also found "home-1" followed by its time. The row's text now has a space there.

**And another.** A browser test reloaded the page before it had signed in, once on a busy machine. Opening a page now waits for the node's answer to the token.
