# What was confirmed alone goes with the disk (KB20, KB18): open

**Found by** the judges' own excuses, and on real processes by the tester `record`: `kb20_cancelled_letter_is_pending_again.py`, `kb18_repeated_key_arrives_twice.py`. Both still fail.

## KB20: a cancel

A node accepts a letter, and its friend has the copy. The friend goes off. Later the node loses its disk, and catches up from that friend. In one history the letter was cancelled in between, and in the other it was not.
Every disk that is left is the same in both, and so is the destination's, which was out of reach. The second must deliver the letter (K3), and the first must not call it `pending` (D7). The node sends it, since otherwise
each lost disk after a blackout would fail all waiting mail. The cancel's own answer stays true: `unconfirmed` says that the letter arrives once or not at all.

| Looked at | Why it is no cure |
|---|---|
| Refuse a cancel while no friend answers. | The letter then arrives in every history, and a blackout is when a cancel is most needed. |
| Act on it, and answer that the result is open. | The letter is sent after the loss all the same, and in every blackout a cancelled letter would stay `pending`. |
| Friends say whether the node may have been alone. | They saw the same link go down in both histories. |
| Hold recovered letters for a while, so that a cancel can be repeated. | They must flow within 30 s, which is too short for a person. |
| A cursor of outcomes shows that a cancel is lost. | It does not say which, and may come only after the letter has left. |
| Note the cancel outside `data/` as well. | That passes the script, but on most nodes it is the same disk. |

An outcome that fitted at no friend is the same case: the friend's mark says that something is gone, and not what. The destination gives the outcome again once it is in reach.
A cancel that a friend does hold could also be undone, and [that is mended](ra10-cancel-of-a-twin.md).

## KB18: a repeated key

If only the sender has lost the first try, the destination knows the id and takes nothing again (`TestAKeyWhoseFirstTryItsSenderHasLostArrivesOnce`). So this needs both ends to have lost every copy, which for a note to the node
itself is one disk in a blackout. Nothing is then left that differs from a first try, which must be delivered. The reader's cursor could name the ids that it has passed, but not all of them in a bounded size.
Showing such mail only once a friend has it would stop a node's own notes in a blackout. The repeat has the same id, so a reader can tell.

**Tests.** `TestACancelWithNoFriendUpOutlivesALostDisk`, `TestAnOutcomeThatHasNoCopyDoesNotGoBack` and `TestAKeyThatIsRepeatedAfterItsOnlyCopyWasLostSendsNothing` are expected to fail.
