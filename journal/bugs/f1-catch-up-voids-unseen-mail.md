# A catch-up voided mail that it never saw (F1, F2, KB8)

**Found by** the testers `disks` and `operator`, with six scripts. KB8 was an excuse in the judge.

**How it showed.** After a restore, a `friend remove`, a late mount or an image from before a catch-up, confirmed mail was gone, and the log said "nothing lost".

**Cause.** A new term voided all of every earlier term that it did not list, also what lay at a friend that it had not asked, or on a disk that it had not read.

**Fix.** A term records how far it saw each earlier term, and the last 128 boots (`maillog/tail.go`). Anything past that closes the node and is kept, as a branch if need be. Entries that cursors have passed are listed again. A removed friend stays on the friends' list while any batch lacks another copy. The log now says "nothing lost of what the friends that it asked were given".

**Review of the prototype.** It had three holes, each now with a test. Giving up any friend voided the mail at all unknown ones, which is the usual storm. It went by place alone, so a branch on an image stayed void. And an unreachable safe mark cast doubt in every later catch-up.

A throwaway random test of restores, late mounts and removals then found two more. A cursor that had read an entry got it again when it was listed again, so it now remembers how far it had come. And an entry that the late stretch had itself trimmed was not listed again, and so was lost.

**Tests.** `internal/node/tails_test.go`, `TestMailAtAFriendThatACatchUpNeverAskedIsListedLate`. The six scripts hold on real processes.

**Cost.** A term grows by about 15 bytes a boot, to 2 KB. Mail that turns up late is out of order, and a late letter that a later one has passed fails before its deadline.

**The newer friend calls.** A friend that no other friend's list names holds a list that names it, under the node's own seal. It now sends that and its certificate with repeated dials (`link/call.go`). A node that is behind, or that lacks the caller's mark, links to it for the catch-up (`maillog/caller.go`). The mark is not authenticated, so it only starts a catch-up, and only for a name that the node knows nothing of. A retirement now stays on the list when its name is a friend again, which dates the list. Tests: `internal/node/callers_test.go`, and a script with no card added, on real processes.

That costs a restore 12 s, and a link that is down about 200 bytes every 8 to 10 s. Only a restore listens, since every lost disk would otherwise wait as long. A node whose settings came back with an image closes at the first call.

**Still open.** The newer friend is off, runs 843aa44, or cannot dial the new machine. In one history nothing happened after the backup, and in the other that friend took mail while the old ones were off. All that the node can hear is alike. `TestARestoredNodeWaitsForANewerFriendThatIsAway` shows it. A third branch of one term is also lost, with a doubt.
