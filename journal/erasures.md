# Keeping erased conversations erased

**Problem.** An erased message can outlive its line: in the inbox, in an old copy of the file, or in the stand-in. Each erasure left friends a note with the hashes of what it took.
Mail waits behind those notes, so they were capped at 1,000 messages each and about 4,000 in all. The rest came back after a lost disk (K36).

| Option | Result |
|---|---|
| Lift the caps | 8 bytes a message for ever: 2.8 MB for a full inbox, on thin links and in a router's memory. |
| A time | A wrong clock, or late mail, takes a message that nobody has erased. |
| The inbox's cursor | It says nothing of an old file's lines, or of sent messages. Each removed conversation would need its own pass over the inbox. |
| The hash of the last erased message | An old file does not have that message. |
| Conversations as a view of the log | Freeing the inbox would erase history, or a catch-up would fetch 16 MiB of it. |
| Spans of places | Chosen. The others were reasoned only. |

**The rule.** A message has a run and a number. A received one's run is what one boot put in one series of the inbox, and a part that turns up late is a run of its own. So nothing ever appears
inside a span that has been copied. What one boot sends from the page is a run too. The file remembers the span of each run that it has had, also of lines that it dropped as old.
An erasure notes those spans, for one name or all, with a hole for each message that stays. A note goes only when a later one covers it.

**Hashes remain** for lines that 891f273 wrote, which have no place, and for a file that may lack an unread message: one that is damaged, or has not reached the inbox's end since the start. Their caps are gone too.

**Measured.** Six erasures of 1,001 messages each leave one note of under 32 bytes, where they left 32 KiB and forgot a third of the messages. On real processes, 4,999 removed
messages stayed away after a lost disk, and the one unread message among them came back. In 20 random histories, a new and an old disk each showed just what was not erased.

**What it costs.** A line is about 35 bytes longer. The notes grow by some 20 bytes for each boot, name and unread message that an erasure touches, and are bounded only by their share of the room.

**What stays.** An erasure that no friend has is lost with the disk.

**Wrong guess:** that a span may cover messages which were freed before this file could copy them. A second reader showed the loss: another copy of the file had one of them unread, came back, and had it swept. Hashes had been right there.
So a message that is found waiting in the inbox gets a hash if a later entry has been freed, or if it would lengthen a span from an earlier start. Hashes for all that is found waiting were tried first: one erasure of 1,001 messages then took 8 kB, and what had been dropped as old came back.
