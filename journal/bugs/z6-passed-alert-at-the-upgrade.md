# The upgrade drops an unfinished alert for names that have had a later one (Z6)

**Found by** the tester `t-fix-store`, with `upgrade_drops_an_urgent_alert.py`. An urgent alert was `expired` an hour early for a name that a later alert had reached under 843aa44.

**Cause.** 843aa44 let a later alert pass an earlier one (F19). The import keeps the order, and so gives the earlier one up.

**Not fixed.** Once the later alert has arrived, the order and the deadline cannot both hold: to send the earlier one breaks B5, and not to send it breaks I6.
Nor can the sender tell a later alert that has arrived, and whose receipt is lost, from one that has not. The order is kept: an "evacuate" that arrives after its "all clear" misleads,
while the dropped alert is at least reported to its sender as failed. `TestAnOldAlertThatWasPassedFailsOnlyAtItsDeadline` shows it, and docs/install.md says to let alerts finish first.
