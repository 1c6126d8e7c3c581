# KB16: a node on an old image answers before it has heard its friends

**Found by** the search and the audit.

**Cause.** An image leaves no sign on the machine.

**Open.** It is narrowed. [F8](f8-images-and-lost-ids.md) has the two histories, and the measurements of staying closed.

**Test.** `TestANodeOnAnImageShowsNoOldMailWhileItIsAlone` is expected to fail.
