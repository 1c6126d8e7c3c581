# A replaced bulletin was waited for

- **Found by** a tester: `replaced_bulletin_shuts_a_new_nodes_followers_out`. 9ca07a8 holds.
- **How it showed.** With no fault, a new node gave followers of bulletins 503 for up to 2 minutes.
- **Cause.** It waited for each number on a friend's list. One that was replaced before its transfer never came.
- **Fix.** A later bulletin of that sender, from a friend that named the earlier one, ends the wait.
- **Not taken.** Any friend's later bulletin. That friend may lack an earlier one that is in force.
- **Test.** `TestABulletinThatIsReplacedOnItsWayIsNotWaitedFor`.
