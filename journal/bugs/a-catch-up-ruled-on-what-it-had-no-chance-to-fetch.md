# A catch-up ruled on what it had no chance to fetch (X1-2, X1-7)

**Found by** a tester, with `friends_late_disk_during_a_catch_up` and `give_up_during_a_catch_up`. The only friend went away half-way through a fetch, and came back unharmed. 10 or 11 of 40 unread letters were left for good. 9ca07a8 does the same.

**Cause.** A term counts as seen all that any friend has listed, so that a batch which cannot be fetched does not close the node again and again. That took in the listing of a session that had ended. The rest was then void, and no news.

**Fix.** A listing lapses when its friend answers anew, or is given up while it is silent. What only such a listing had is unseen, and is kept as any late record is.
A friend that is given up while it is still sending is too slow, and its rest stays void: else it would close the node again at once.

**Wrong guess.** "Silent" first meant that its link was down. The script gives up one second after the stop, when the link still counts as up. So a pause of half a second beyond a packet's time counts too, but not in two catch-ups in a row.

**Cost.** A slow friend that pauses may have to be given up twice. Not changed: a friend whose card is removed or whose name is revoked half-way. The model was not changed.

**Tests.** `internal/node/interrupted_test.go`, and the second script. The first held in 2 of 3 runs, and is not in the project.
In the third, the friend stopped at the wait for a disk that is mounted over a used `data/`, since the home's copy was not whole, and named the remedy. By reading, the home's second catch-up makes that copy admit a loss.
