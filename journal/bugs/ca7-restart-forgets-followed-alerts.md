# CA7: a restart forgets alerts that are followed

**How it showed.** Found by the tester t2-clients, on real processes. 20 commands followed their alerts through a restart, and six ended with 404.

**Cause.** Who follows an alert is only in memory.

**Fix.** After a start every alert counts as followed for 30 s.

**Cost.** For that long, finished alerts keep their room on a small disk.

**Test.** `TestARestartForgetsNoAlertBeforeItsFollowerIsBack`.
