# A restore at a running node erased a newer friend's copies (OD3)

**Found by** an operator's tester, on real processes, with `od3_restore_at_a_running_node_erases_a_newer_friends_copies.py`. A hub lost its settings, and got them from an old backup while it ran. A friend that had lost its disk came back with none of five delivered letters.

**Cause.** At a running node `restore` left no sign. So the next reload or start took each friend that was newer than the backup for removed.

**Fix.** It leaves `settings-lost`, [as `init` does](f36-lost-settings-of-a-running-node.md), and has the node write its friends back. A start that still finds that sign takes it for `restored`, and keeps the copies [as after any restore](oc9-restore-erases-a-newer-friends-copies.md), which also covers `init`.

**Test.** `TestARestoreAtARunningNodeErasesNoNewerFriendsCopies`. **Cost.** A node that ends before it has written its friends back catches up from all of them.
