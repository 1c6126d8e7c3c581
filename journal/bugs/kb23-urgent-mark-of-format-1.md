# Unread mail of the first version is not marked urgent (KB23)

**Known** from the documents. It cannot be fixed.

In e73af8b urgency was the sender's alone. It chose the class of the datagrams, and letters in front of an urgent one got that class too. No field of a piece carried it,
and an inbox entry has only the sender, id, tag, number, hops and body. The sender's result, which replaces the letter, drops it as well.

So take two histories: in one a delivered and unread letter was urgent, and in the other it was not. Every disk of the town holds the same in both.
Marking all converted mail would raise false alarms, so none is marked. Unsent letters do keep their urgency.

`TestUnreadMailOfFormat1KeepsItsUrgentMark` shows it, and is expected to fail.
