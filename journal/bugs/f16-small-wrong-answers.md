# F16, KB41, and parts of F48 and F49: states and refusals that were slightly wrong

| Found by | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `disks`: `pending_past_deadline_on_hung_disk.py` | `pending` 22 s past the deadline | Only a write that had failed gave 503. | So does a deadline that is 1.5 s past and not stored. | `TestALetterIsNotPendingPastItsDeadlineOnADiskThatHangs` |
| `letters`: `page_of_outcomes_is_over_its_limit.py` | A page of 1,025 | One record can give two entries. | Two that do not fit go on the next page. | `TestAPageOfOutcomesKeepsItsLimit` |
| `record`: `storm_and_check.py` | `copies: 2` in a calm | It counted the copies of the outcome, if that came first. | It counts the letter's too. | `TestAnOfferCountsItsOwnCopiesIfItsOutcomeComesFirst` |
| `letters`: `restart_refuses_mail_for_a_silent_name.py` | 429 after a restart | Replayed letters have negative times, and the trickle ran backwards from 0. | It starts at the first letter, and never runs backwards. | `TestARestartKeepsTheTrickleOfASilentName` |
| `letters`: `full_inbox_starves_urgent_mail.py` | Urgent mail got no room in a full inbox. | Senders that waited for room lost their places. | They keep them. | `TestUrgentMailGetsTheFirstRoomInAFullInbox` |

None has a cost.

**KB41 is left.** After a restart, an outcome that is on the disk and at no friend gives 503 until a friend has it. In one history the last boot had shown it, as no friend was answering, so
`unconfirmed` would take a final state back. In the other it had not, and to show it now lets a lost disk take it back. Nothing on the disk tells them apart, and a late answer harms less
than a wrong one. Writing down each showing first would cure it, at one more sync for every outcome, and was not tried. `TestAFailureIsShownOnTimeAfterARestart` shows it.
