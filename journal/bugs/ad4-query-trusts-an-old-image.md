# AD4: a query called a name expired that had read the alert

**Found by** a tester, on real processes. [The fix to PC2](pc2-cancel-spoils-the-next-list.md) caused it.

**Cause.** A refusal counts only when every friend of the destination has it. The answer to a query needs only one friend to have been heard, so a name on an old image can say that it lacks the letter.

**Not fixed, and not tried.** The answer would have to say whether every friend has been heard since the start, which changes the protocol. To undo the queries brings back PC2, which takes only one old loss and plain use, while this takes a fault at each end.

**Cost.** Nothing has changed. It is a known issue.

**Test.** `TestAQueryDoesNotExpireANameWhoseFriendKnowsBetter` is expected to fail.
