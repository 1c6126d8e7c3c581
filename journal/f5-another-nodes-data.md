# A node took another node's data/ as its own (F5)

**Found by** the testers `operator`, `disks` and `guards`, with five scripts. After a wrong disk, a wrong saved copy, or `init` in a used folder,
a node listed another's mail and sent its letters under its own name.

**Cause.** Nothing in `data/` named a key.

**Fix.** An empty file, `owner-NAME-KEY`, lies in `data/` and in the store. It needs no block, and two folders that are copied into one show both owners.
`init`, `join`, `restore` and the start refuse another owner and change nothing. A store of an earlier release is judged by its traces: a shelf with
this node's name, the checksums of 843aa44's cache (which begin with the certificate), the sender's name in the conversations' ids, and `never-run` beside mail.

**What cannot be told.** A store of 245135b or e73af8b with none of these traces has no byte that depends on its own node's key or name. It is the same as
this node's own store, with mail of which no friend has a copy.

**A wrong turn.** At first the segments of a friend called `owner-0` passed for an owner's file, and the node refused its own store. `slow_start_relays_nothing.py`
showed that, and `TestNoFriendsNamePassesForAFileOfTheStore` now does.

**Tests.** `TestAStoreOpensOnlyForItsOwner`, `TestTheOwnerOfAReleasedStoreIsToldByItsTraces`, `TestNoCommandTakesAnotherKeysData`.

**Cost.** Two inodes. A disk with none left names no owner until it has some.
