# Replies that there is no such person were dropped

**Found by** a tester (a model): F91, `no_such_person_replies_are_dropped`.

**How it showed.** About 950 of 3,000 letters got no reply.

**Cause.** The clerk read all such letters at once, and had room for only 1,000 replies that the outbox refused.

**Fix.** It stops reading while it owes that many, so the rest wait in the inbox. Making it a holder of that mail was rejected: one absent sender would then keep the owner's inbox full.

**Test.** The script, in `TestFixedBugs`.

**What is left.** A letter that the owner frees while 1,000 replies are owed gets none.
