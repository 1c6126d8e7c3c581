# Conversations missed mail that a program acknowledged

**Found by** a tester (a model): `persons_conversations_miss_mail_after_a_restart`.

**How it showed.** Her page had 305 of 800 texts, and no gap.

**Cause.** An acknowledgement gave the book two seconds to catch up.

**Fix.** A book holds mail like a reader, behind its synced cursor.

**Test.** `TestAPersonsBookHoldsMailUntilItHasACopy` and `TestThePageGetsAllThatAProgramAcknowledgesAtOnce`.

**Cost and what is left.** Mail can be freed a moment after its acknowledgement. A person who never reads her page stops her own mail after 12 MiB, even with a webhook. The owner's book gives way when it is full or cannot be written, and marks no gap.
