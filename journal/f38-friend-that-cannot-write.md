# A friend's bad disk stopped a sound node's mail (F38)

**Found by** the testers `disks` and `record`, with six scripts.

**How it showed.** Behind a hub whose disk was read-only, full or hung, no mail could be read, nothing expired and no catch-up ended. There was no warning.

**Cause.** Each of those needs a friend to sync a mark or a term. Silence was timed by what the friend received, and not by what it synced.

**Fix.** A keeper that cannot write, or whose write has taken 15 s, takes no batch and keeps its label in memory until it can (`keeper/failing.go`). That is enough for a catch-up and for `expired`. A full one first writes that it admits a loss, and then takes safe marks too, so mail can be read behind it. The owner times silence from the moment that a friend has all of its oldest request. The status names such friends, and warns.

**Undone (Y1).** At first a read-only keeper took safe marks in memory too, and all six scripts held. The tester `t-fix-copies` then showed a double and a false `expired`: a letter is read, its node loses its disk, and a reboot mends the friend and forgets the mark. A friend that was rebooted is the same whether or not it had such a mark, and to doubt after every reboot would make mail `unknown` in every blackout. A wrong answer is worse than a wait, so that part is gone.

**Still open.** While none of a node's friends can write at all, it can read no new mail. `read_only_friend_stops_mail` and the read-only case of `full_hub_stops_its_friends_mail` fail, and so does one case of `TestAFriendThatCannotWriteStopsNothing`, as expected. A way that is left is to let the sender sync a note before an entry is shown, as in kb19-kb6-only-a-mark.md.

**Tests.** That test's other cases, `TestNoLetterIsReadOnAMarkThatARestartCanHide`, `TestAKeeperWhoseWriteHangsAnswersAndTakesNoSafeMark`, `TestAFriendThatTakesBatchesAndSyncsNoneFallsSilent`.
