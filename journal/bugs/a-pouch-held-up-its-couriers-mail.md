# A pouch held up its courier's own mail

**Seen** by a tester, on real processes: carried_pouch_stalls_the_couriers_own_urgent_mail and carried_pouches_hold_up_a_catch_up (F107).

**Cause.** A pouch's sheets are records of the courier's log. They were written at once, and later mail waited for all their copies. A catch-up fetches them all before it opens.

**Fix.** Sheets are written in steps, as an alert's names are, each once the last has a copy. The sender hears that it is carried a few round trips later.

**The catch-up** is still open: [its fix was undone](a-catch-up-fetched-all-before-it-opened.md#undone). To open without the sheets, it must know that the batches which it skips hold nothing else, and friends list only their marks. Keeping sheets off the friends' disks would end both bugs, but then a courier's lost disk loses mail whose sender was told that it can be switched off. Neither was built.

A second reading of the catch-up found no small way either. Sheets share batches and trims with mail, and a batch that is not fetched is a hole, which begins a new era. So sheets would need a store of their own at friends, fetched once the log is open.
A limit by the links' speed would not do, since they can slow down later, as in the script.

**Test.** `TestALongPouchIsWrittenAsFastAsFriendsCopyIt`.
