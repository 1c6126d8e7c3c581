# PD1: sent messages push out the list of what was erased

**Found by** a tester of the fixes to QC5 and QC6, on real processes. (P8)

**How it showed.** With little room at the friend, 300 messages were sent from the page. A lost disk then brought back 20 that had been removed.

**Cause.** Where room is short the oldest notes give way, and an erasure's note is soon the oldest.

**Fix.** Those never give way. **Cost.** Up to 32 KiB less for the notes of sent messages.

**Test.** `TestALastingNoteGivesWayToNoOther` failed before.
