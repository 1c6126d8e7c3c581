# LC3: a node that waited for its disk stopped a sound friend's mail

**Found by** the tester `t2-log`, on real processes. [OC8's fix](oc8-a-friends-late-disk.md) caused it.

**Cause.** Its keeper answered nobody, and a node that has restarted takes no mail until some friend has.

**Fix.** An ask says whether it is for a catch-up, and only those get no answer. To the others the keeper cannot write, since the disk would hide what it stored.

**Test.** `TestANodeThatWaitsForItsDiskStopsNoSoundFriendsMail`. **Cost.** One byte in such an ask. A node on 843aa44 does not send it, and is answered as before OC8's fix.
