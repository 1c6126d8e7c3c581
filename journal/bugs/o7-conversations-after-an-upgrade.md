# O7: conversations that were read or removed just after an upgrade came back

**Found by** the tester of the operator's tools, with a node that was upgraded before its friends.

**Cause.** The cursor of release 245135b does not count, so the inbox is copied again once the node opens. That skipped only messages that were still unread.

**Fix.** It skips all that the file holds. Until the copying has reached the inbox's end, a removal also lists what it took, and an erasure uses the old cursor. The same covers a removal just after damage.

**Test.** `TestWhatIsDealtWithJustAfterAnUpgradeDoesNotReturn`. It costs 40 bytes for each such message, until the file is next written afresh.
