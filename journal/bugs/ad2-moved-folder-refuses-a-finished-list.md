# AD2: after a move of the folder, a list that all had was refused until its deadline

**Found by** a tester, on real processes. [The fix to QC2](qc2-list-rerun-after-a-restore.md) caused it.

**Cause.** A copied key counts as a restore. The command let a second try through only if the alert was cancelled or past its deadline.

**Fixed in part.** It does so too if no name is unsent or pending.

**Cost.** The first repeat in the week after a move still exits 1, as the command cannot tell a move from a restore. After a restore, the second try of an interrupted run that all have got sends it to everyone again, as the refusal says.

**Tests.** `TestAListThatAllHaveIsRefusedOnlyOnceAfterAMove`. `TestAListThatAllHaveIsNotRefusedAfterAMove` is expected to fail, and so the tester's script still does: its three runs exit 1, 0 and 0.
