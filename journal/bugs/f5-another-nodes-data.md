# A node took another node's data/ as its own (F5)

**Found by** the testers `operator`, `disks` and `guards`, with five scripts. After a wrong disk, a wrong saved copy, or `init` in a used folder,
a node listed another's mail and sent its letters under its own name.

**Cause.** Nothing in `data/` named a key.

**Fix.** An empty file, `owner-NAME-KEY`, lies in `data/` and in the store. It needs no block, and two folders that are copied into one show both owners.
`init`, `join`, `restore` and the start refuse another owner and change nothing. A store of an earlier release is judged by its traces: a shelf with
this node's name, the checksums of 843aa44's cache (which begin with the certificate), the sender's name in the conversations' ids, and `never-run` beside mail.

A store of 245135b or e73af8b with none of these traces was at first argued to be beyond telling. But its boots have random numbers, which its own friends' copies share.
So a catch-up takes nothing from such a store until a friend knows one, and a store of format 1 is not converted while all that is at hand has only others.
The owner can overrule both with a file, since friends may have lost their copies too.

**What cannot be told.** A node starts on a store of e73af8b with no trace, and no friend answers. In one history the store is its own, and must open within seconds. In the other it is another node's.
Every byte in reach is the same. The node opens, or no upgrade in a blackout could. So it is with a store of 245135b that shows no sign of having been moved.
That was too quick: [names, shelves and the files' times](sb7-strangers-store-and-a-friend-with-no-copy.md) tell most such cases.

**A wrong turn.** At first the segments of a friend called `owner-0` passed for an owner's file, and the node refused its own store. `slow_start_relays_nothing.py`
showed that, and `TestNoFriendsNamePassesForAFileOfTheStore` now does.

**Tests.** `TestAStoreOpensOnlyForItsOwner`, `TestTheOwnerOfAReleasedStoreIsToldByItsTraces`, `TestNoCommandTakesAnotherKeysData`,
`TestAnEarlyStoreThatFriendsDisownIsNotShown`, `TestAnEarlyStoreThatWasCopiedIsKnownByFriends`. The first of those two found that a node which waited for such a proof used a whole core.

**Cost.** Two inodes. A disk with none left names no owner until it has some.
