# A crowd outran a landmark's list of arrivals (KA52)

- **Found by** a test that was expected to fail. All figures are from that unit test, with 200,000 names.
- **Cause.** A landmark kept its last 1,500 or so arrivals. If more came between two questions, the sender of an alert polled its whole list again, which takes minutes.
- **Fix.** While anyone follows the arrivals, eight times as many are kept. After a gap, a follower still gets only the last few.
- **Test.** `TestANodeThatArrivesInACrowdIsListedInTime` passes, also with a crowd of 10,000. Two older tests of missed arrivals now overflow the longer list, so that they still make a gap.
- **Cost.** About 100 kB at a landmark that is followed, or twice that in a divided directory.
- **Left.** A crowd of 20,000 (`TestANodeThatArrivesInAHugeCrowdIsListedInTime`, expected to fail), and the first round of polls. An arrival takes 6 bytes and a poll 2 or 3 for each name, so a longer list would be slower to read than the round. Polls take a sixth of the link, to leave room for the alert itself.
