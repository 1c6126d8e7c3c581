# U8: a small disk forgets an alert that a command is following

**How it showed.** `data/` has 8 MB. `send --to-list --wait` to 40,000 names reaches its deadline, and a short alert follows. The command prints no name,
and ends with "no alert has this id". So nobody can tell who got it. (L5, I8)

**Cause.** X6's fix forgets finished alerts that take over an eighth of the disk, and does not look at `followedUntil`, which is X2's fix (outbox/alert.go, `spareAlerts`).
One long list is enough, and the command asks about it only every 4 s.

**Fix.** The limit on size spares an alert that was read in the last 30 s, or was started in that time and is the newest. So a small disk may hold more for that long.

**Test.** `TestASmallDiskForgetsNoAlertThatIsFollowed`. It failed before, and the tester's script now holds.
