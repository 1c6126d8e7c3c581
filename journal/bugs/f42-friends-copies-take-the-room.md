# Friends' copies took the node's own room (F42)

**Found by** the testers `disks` and `letters`, with three scripts, which now hold.

| Cause | Fix | Test |
|---|---|---|
| Earlier friends kept their larger shares, and each new one got a full share. | A share is at most what the others have left. | `TestALaterFriendGetsOnlyWhatEarlierOnesHaveLeft` |
| Friends were offered the room that is kept for urgent mail. | Each byte of that counts fourfold, as the reserve does. | `TestFriendsCopiesLeaveTheRoomForUrgentMail` |
| An ordinary letter before an urgent one waited for ordinary room. | A question about it says that it is urgent. | `TestUrgentMailTakesItsSendersEarlierMailIntoTheLastRoom` |

**Cost.** A later friend of a full hub has only its spare room until an earlier one trims.
