# A forward outran a slow disk, and repeated hundreds of messages

**Found by** a tester, on real processes. With syncs of 0.5 s, a kill repeated 370 to 525 of 2,000 messages, and 1,506 on version 0.7.

**Cause.** The forward began an acknowledgement every 16 messages, and never waited for the disk.

**Fix.** Before each of those it waits for the node's write in flight, unless that hangs. It still never waits for friends. The same run repeats 16.

**Cost.** A backlog leaves at 16 messages a commit. On that disk the script takes 108 s, where it took about 20.

**Test.** The script `crash_on_a_slow_disk_repeats_hundreds_of_forwards`.
