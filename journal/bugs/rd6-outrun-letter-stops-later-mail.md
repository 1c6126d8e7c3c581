# One outrun letter stopped all mail to its destination (RD6)

**Found by** the core's tester, on real processes, with `rd6_outrun_letter_stops_all_later_mail.py`. (B6, T4, D8)

**How it showed.** A sender with a small disk had an outrun letter, sent that name 400,000 more, and restarted now and then. The destination then took nothing more, and said that it was full.

**Cause.** The destination keeps every verdict behind an unsettled letter, up to 400,000. The sender was to cancel the letter after 200,000, but a restart counts only the outcomes that it remembers.

**Fix.** The letter is also cancelled if its destination is full and the sender may have forgotten later outcomes (`endWaits`). That needs no new record, and nothing new of the destination.

**Turned down.** Having the destination say that it is crowded. Senders then also settle outcomes that have no copy, and older destinations would not say it.

**Test.** `TestAnOutrunLetterGivesWayAtAFullDestinationOnceLaterOutcomesAreForgotten`.

**Cost.** Such a letter also fails early if the inbox is really full, once its sender has had 1,000 to 100,000 later outcomes. It could not have arrived without a repeat of its key.
