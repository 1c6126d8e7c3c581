# A node was wrong about what its friends hold (RA7, RA9, OA5)

**Found by** the testers `t2-record` and `t2-operator`, on real processes.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| RA7 | A friend lost its disk while its link was cut. A later lost disk made mail `unknown`, though the status said `covered`. | Talk through the mesh ended with the friend's answer, so it was never refilled. | It goes on until the refill is done, and `covered` waits for that. | `TestAFriendWhoseLinkIsCutIsRefilledThroughTheMesh` |
| RA9 | A friend came back with an empty, smaller disk. Repeats said `copies: 2`, and nothing warned. | A safe batch above `marked` counts as copied, and only a friend's removal raised that. | Any answer that shows a safe batch to have no holder raises it, also after a restart. | `TestCopiesThatAFriendHasLostAndHasNoRoomForAreNotCounted` |
| OA5 | The only friend was linked and had lost its store, and nothing warned. | Only friends that had answered were named. | With no friend answering, the linked ones are named. | `TestLinkedFriendsThatAnswerNothingAreNamed` |

**Cost.** A friend that admits a loss gets copies through the mesh while it is refilled. No format or protocol changed.
