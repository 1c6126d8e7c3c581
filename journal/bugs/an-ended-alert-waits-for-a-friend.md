# An ended alert's unsent names waited for every friend of the sender

- **Found by** the fault search, seeds 1527, 2741, 4156 and 4740 of `--aim alerts`. (T3)
- **How it showed.** A name and its friends were in reach, and it stayed `unconfirmed` for as long as a friend of the sender was off.
- **Cause.** A name with no letter expires once every friend has the alert's end. There was no other way.
- **Fix.** After 5 s each name that is found gets a cancelled letter, and answers for itself. The others expire as before, when the friend is back.
- **Test.** `TestAnAlertsUnsentNameExpiresThoughAFriendOfItsSenderIsOff` failed before. `TestACancelledAlertSettlesWhenAFriendReturnsOverAnotherWay` now watches a name that is off, as the one in reach no longer waits.
- **Cost.** Meanwhile each name that is not found is looked up every 15 s. One that is found and then goes off stays `unconfirmed` until it is back.
- **Left.** Over 1,000 unsent names still wait, to spare the mesh those look-ups.
- **Undone.** The fix caused [PC2](pc2-cancel-spoils-the-next-list.md), which is worse. Its test is now expected to fail.
