# A letter was listed twice when the catch-up that had ignored its first entry was lost

**Found by** the fault search: `--aim mail`, seed 95001707.

**How it showed.** A destination was damaged, caught up, and was put back to a copy from before that. Its only friend was damaged too. A reader with a cursor got one letter twice.

**Cause.** The first entry lay past a hole, so the catch-up ignored it and the letter was taken again. Only the record of the new term says so. Every copy of that was lost,
while the new term's batches were left. The next catch-up kept both entries. The rule for two verdicts applied only if the earlier had turned up late, and here the later had.

**Fix, in part.** A verdict that turns up late drops an earlier term's entry of the same letter (`inbox/late.go`). A refusal does so only by number, since the first try of a keyed repeat may have been called delivered.

**Test.** `TestAnEntryThatALostCatchUpIgnoredStaysUnlisted`. It is the history to which the seed first shrank.

**What is left.** In the whole seed the second verdict is lost too, and the reader's cursor points at it. Two histories leave the same disks and the same cursor:

1. The lost record at the cursor was this letter, taken again. To list the first entry shows it twice.
2. It was another sender's letter. This one was taken again just after it, and called delivered, and that record is lost too. To hide the first entry loses a delivered letter of which a disk has a copy.

The node lists it, since a double with the same id harms less than a loss. That is a known issue. Later fixes have shifted the seed, so its test plays the same faults with other damage.

**Cost.** None.

**Since then** a cursor names such letters, which tells the two histories apart: see [recovered mail](../recovered-mail.md).
