# One unread message kept a person from making room

**Found by** a tester (a model): `one_unread_message_keeps_a_person_from_making_room`.

**How it showed.** 12 of 80 photos failed behind an unopened text.

**Cause.** Her page could free only up to a cursor.

**Fix.** It also frees read messages one by one, if no other holder needs them.

**Test.** `TestAPersonFreesWhatSheHasReadBehindAnUnreadMessage`.

**Cost and what is left.** Making room reads her whole inbox.
