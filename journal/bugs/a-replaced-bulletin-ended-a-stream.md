# A replaced bulletin ended a phone's stream

- **Found by** a tester: `replaced_bulletin_ends_a_phones_stream`. A fix for lost bulletins had caused it.
- **How it showed.** A home was off while a bulletin was replaced and another sent. Its phone was connected when they came, and rang for neither.
- **Cause.** Every start counted as one with lost bulletins, so a cursor got 503 while they arrived. A stream ended at any error, and ntfy's command comes again with no `since`.
- **Fix.** Only a board that is blank when it first hears a friend is in that doubt. A stream waits through a 503, for mail too.
- **Test.** `TestABoardThatKeptItsBulletinsIsInNoDoubtAsMoreArrive`, `TestAStreamOutlastsATopicThatIsClosed`.
- **Cost.** A stream reads once a second while its node is closed.
