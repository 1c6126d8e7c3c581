# A forward's outage left a person's read mail unfreed

**Found by** a tester (a model), with `forwards_outage_leaves_a_persons_read_mail_unfreed`. Her inbox filled, and a new text expired.

**Cause.** Read mail behind an unread message is freed only if no other reader needs it. The node then took the job for done, until she read more.

**Fix.** It counts as done only once no such mail is left in the inbox.

**Test.** `TestReadMailThatAnotherReaderNeededIsReleasedAgain`.

**Cost.** While her inbox is over half full and the forward is behind, the node reads it through again, at most once a second.
