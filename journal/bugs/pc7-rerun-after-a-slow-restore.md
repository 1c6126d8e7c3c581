# PC7: a list that was run again after a late restore arrived twice

**Found by** the tester `t2-page`, on real processes.

The machine died during `send --to-list --wait`, and was restored after the alert's deadline. The same command then sent to everyone again.
It is the first case of [QC2](qc2-list-rerun-after-a-restore.md), which has its cause, its state and its test.
