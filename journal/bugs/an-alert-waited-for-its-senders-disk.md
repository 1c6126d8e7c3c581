# An alert stopped while its sender's disk was full (KA24)

**Found by** a test in the simulator. A name that returned got nothing until the sender had room.

**Cause.** An alert's letters asked for the room of a new body, though they have none.

**Fix.** They may use an eighth of the reserve, which is half of what outcomes may. On such a disk, a long alert writes only to names that are listed or answer.

**Left.** An alert that has used that eighth waits until a trim frees some. A disk that fails every write still stops it.

**Tests.** `TestAnAlertGoesOutThoughItsSendersDiskFills`, `TestALongAlertWaitsForNoDiskOrFriendOfItsSender/disk`.

## Still open: `unconfirmed` while a friend of the sender is off

The first way was built: an end that is not at every friend after 10 s asks for bars, as after a catch-up. The reachable name then expired in time in both of the simulator's tests.
But after a cancel with one friend off, and lost disks at the sender and its other friend, the name read the alert that had been called `expired`. So it was taken out. The second way was only reasoned through.

- A [bar](../bars.md) at the name reaches to the number of the alert's end. If the sender then catches up from the absent friend alone, the alert goes on with higher numbers, and arrives after `expired`.
- A cancelled letter holds for the key, and spoils a corrected list. `TestACancelSpoilsNoLaterListWhileAFriendIsOff` forbids that.

KA33 is the same choice for a name on 891f273, which knows no bars. `unconfirmed` is true in both cases. `TestANameOnAnEarlierReleaseIsSettledAfterACatchUp` is expected to fail.
