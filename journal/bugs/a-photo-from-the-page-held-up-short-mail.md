# A photo from the page still held up short mail

- **Found by** a tester, on real processes, after [letters were staged](large-letters-hold-up-incoming-mail.md). At 10 kbit/s an urgent word took 58 s. (X1-5)
- **Cause.** The page also keeps what it has sent as a note, and that went into the log whole.
- **Fix.** A change of notes waits, with nothing done, until its large note has been staged. Any erasure ends it with no effect, and the page writes it again later. The people's list of keys is not cached while a change is open, or a removal would miss the new note.
- **Left.** The photo crosses the link twice, so its 202 takes two minutes. A friend's restart during the staging can still have a body logged whole, as the script's case `restart` showed in one of two runs. No fix was tried for that.
- **Tests.** `TestShortMailPassesALargeNote`, and the script `photo_from_the_page_holds_up_short_mail`.
- **A second page's photo** went into the log whole while the first was staged. A tester found that with `two_photos_from_pages_hold_up_short_mail`; `TestShortMailPassesTwoLargeNotes` shows it too. Such changes now wait their turns. A second large note within one change is still logged whole.
