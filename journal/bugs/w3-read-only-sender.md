# W3: a node that could write nothing sent none of its waiting mail

- **Found by** the tester `t-fix-states`: `read_only_sender_sends_nothing.py`. None of 20 letters arrived, where 843aa44 sent all. Asking first had caused it.
- **Cause.** A letter leaves only once the note of its era is written. Without that, a later boot would take it never to have left, and send it again to a destination that has lost its history.
- **Fix.** While the disk fails its writes, or has hung for 10 s, friends store a departure in place of the notes: a name, an era and the highest letter. It lies in the sealed list of friends, which 843aa44 keeps unread.
  A later boot takes those letters to have left in that era, and ends the departure once they have settled (maillog/departure.go, outbox/departure.go).
- **Tests.** `TestASenderWhoseDiskTakesNoWritesSendsWhatItHasAccepted`, `TestANodeThatCanWriteNothingSendsItsWaitingMail`. The other side has `TestMailThatLeftANodeThatCouldWriteNothingIsNotTakenAgain`
  and `TestMailThatStayedAtANodeThatCouldWriteNothingIsNotUnknown`.
- **Cost.** A list has 1,200 bytes for departures, so mail goes to about 40 names until outcomes can be written. After a restart, the rest of the mail for such a name counts as having left too.
- **Later.** One friend's word was not enough: [rb7-departure-at-one-friend.md](rb7-departure-at-one-friend.md).

| Not taken | Why |
|---|---|
| Send with no record at all, as a read-only disk is rare. | Mending such a disk takes a restart, so only the destination's loss would be needed for a double. |
| One mark for all names. | One failed write would then make all waiting mail `unknown` after a restart, for each name that has ever lost history. |
| Give friends the batches that the disk lacks. | The next boot would be behind, and could not open or show its inbox until the disk was mended. |
