# A friend that was given up brought back an erased conversation

**Found by** a tester, with `erased_conversation_returns_with_a_given_up_friend`. Up to 60 of 60 erased texts were on the page and on the disk again.

**Cause.** An erasure named only the lines that the node had. The friend brought notes of others.

**Fix.** A line's note has the term in which it was made, and an erasure takes the conversation's notes of all earlier terms. Only sent and read lines have notes, and the rule takes nothing from the file or the inbox. A purge follows.

By reading, a new erasure could also take the key of an older one that only the friend had, and one would replace the other. Keys now count from the term's random bits.

**Weighed.** A time could take a later message if the clock went back. The term in which the inbox took a message would take mail that was unread at the erasure.

**Cost.** After a catch-up, a note is about 30 bytes longer, and the first erasure of each name in each term leaves a lasting note, even if it finds nothing.

**Left.** Stopped conversations do not follow the notes, so the texts stay on the disk until the next start or erasure. Mail that was read but still in the inbox comes back unread, since marks of reading have no copies.

**Tests.** `unseen_test.go` in `internal/apps/conversation`, where two are expected to fail. The script holds in all three cases.
