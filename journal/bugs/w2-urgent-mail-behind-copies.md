# W2: urgent mail waited behind the copies of large messages

- **Found by** the tester `t-fix-states`: `urgent_letter_waits_behind_copies_of_other_mail.py`. It took 33 s at 128 kbit/s, against 1.6 s at 843aa44. Asking first had caused it.
- **Cause.** A letter left once the note of its era was Safe, and that waits for every batch before it.
- **Fix.** A catch-up keeps what lies past a hole, so the note only needs to be at a friend. The model holds with that. An urgent letter's note gets a batch of its own, which is handed out first (maillog/ahead.go).
  A session is one stream, so a friend is now given batches only while its link has under a second of them to carry, where it had up to 128 KiB.
- **The same mistake elsewhere.** An ordinary letter waited as long for the copies of later mail. Its note goes ahead too once those are 5 s behind (`TestOrdinaryMailWaitsNotLongForCopiesOfLaterMail`).
  That also shortens the time in which a crash makes a letter count as having left (W8). It cannot end it: a crash just before the first piece leaves and one just after leave the same disks.
- **Tests.** `TestUrgentMailWaitsForNoCopiesOfLaterMail`, `TestUrgentMailAndTheLettersBeforeItWaitForNoCopiesOfEarlierMail`. `TestAnUrgentLetterThatLeftBeforeItsNoteWasSafeIsKnownToHaveLeftAfterALostDisk` guards the other side.
- **Cost.** About 64 bytes more for an urgent letter's copy. The note still waits for the one batch that is crossing, which takes up to 5 s at 128 kbit/s, and over 30 s under about 20 kbit/s.
- **Not taken.** An urgent letter could leave on its own disk's word, and count as having left after any catch-up. One lost disk would then make unsent urgent mail `unknown` for each name that has ever lost history.
