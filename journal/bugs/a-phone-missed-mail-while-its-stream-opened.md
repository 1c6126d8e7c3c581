# A phone did not ring for mail that came while its stream opened

- **Found by** a tester, on real processes: 700 photos, 10 ms for each read, and an urgent letter 3 s into the 15 s that the opening took.
- **Cause.** A stream with no `since` reads the inbox until a read is empty, and took all that it met for old. So did `since=latest`, and a time that is ahead of the node's.
- **Fix.** Whatever a stream begins with, it passes nothing that reached the inbox after its call began. A message's stay there is timed by the monotonic clock.
- **Left.** A letter that the node took just before the call, and shows during the search once it has its copy, counts as earlier. The search is as slow as it was.
- **Test.** `TestAStreamRingsForMailThatComesWhileItOpens`. **Cost:** none.
