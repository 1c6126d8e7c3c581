# Three leads on `room` and on tallies

**Found by** a tester's storms on real processes. Each was traced in its record and in the code, and not played again. The node is unchanged.

| Lead | Cause | Verdict |
|---|---|---|
| A letter for a person waited for `room`, 0.7 s after her node was seen whole. | She had been dormant, and it joined the letters that were aside for her. All were delivered 2 s later. | The checker's mistake. A sender can only give its destination's last word. |
| A role's letter waited for `room` for under a second, at a member that had just woken from a pause of 38 s. | A member whose write seems stuck says that it has no space, so that such a letter goes to another. No other path to `room` fits the record. | The manual named only a full disk. It now names one that takes no writes too. |
| A tally did not say that its asker had written since. | What she had "written" was her own next alert, which [does not count](f163-the-asker-may-need-help.md). | The checker's mistake. |
