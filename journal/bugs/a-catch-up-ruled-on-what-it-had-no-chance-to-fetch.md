# A catch-up ruled on what it had no chance to fetch (X1-2, X1-7)

**Found by** a tester, with `friends_late_disk_during_a_catch_up` and `give_up_during_a_catch_up`. The only friend went away half-way through a fetch, and came back unharmed. 10 or 11 of 40 unread letters were left for good. 9ca07a8 does the same.

**Cause.** A term counts as seen all that any friend has listed, so that a batch which cannot be fetched does not close the node again and again. That took in the listing of a session that had ended. The rest was then void, and no news.

**Fix.** A listing lapses when its friend answers anew, or is given up while it is silent. What only such a listing had is unseen, and is kept as any late record is.
A friend that is given up while it is still sending is too slow, and at first its rest stayed void.

**Wrong guess.** "Silent" first meant that its link was down. The script gives up one second after the stop, when the link still counts as up. So a pause of half a second beyond a packet's time counts too, but not in two catch-ups in a row.

**Cost.** A slow friend that pauses may have to be given up twice. Not changed: a friend whose card is removed or whose name is revoked half-way. The model was not changed.

**Tests.** `internal/node/interrupted_test.go`, and the second script. The first held in 2 of 3 runs, and is not in the project.
In the third, the friend stopped at the wait for a disk that is mounted over a used `data/`, since the home's copy was not whole, and named the remedy. By reading, the home's second catch-up makes that copy admit a loss.

## A friend that is still sending

A second reader showed that its rest need not be lost: 29 of 40 letters were, in the simulator.

**Fix.** Every listing lapses at a give-up. So the guess whether the friend has paused now decides only when its rest is fetched.
If it was still sending, that is put off for 5 minutes, or until it restarts or its link has been down. Each further give-up in that boot makes the time 12 times as long, up to a week, and then only a restart ends it early.

**Cost.** The node closes again for the rest, so to give up a slow friend buys only some time. To remove it ends that. A restart of the node forgets the respite. The model has neither listings nor times, and is unchanged.

**Weighed.** To fetch the rest while open would need a place on the disk that trims and purges leave alone.

**Tests.** `TestAFriendThatWasGivenUpAsTooSlowBringsBackTheRest`, and the three after it.

**Wrong guess.** At first even a quick friend got the respite. Seed 771000736 of `--aim mail` then lost none of the 45 letters that it had lost, but had mail 5 minutes late. A rest of under 5 s is now fetched at once.
