# Mail to a name on a long list held up all mail (KA28)

**Found by** a test of the package. 40,000 names take about 100 s to copy at 64 kbit/s.

**Cause.** To keep the order, a letter, short alert or cancel had the rest of the list written at once. All other mail was copied after that.

**Fix.** They wait for the list instead. A letter is held like one that awaits a look-up, a short alert becomes a draft, and a cancel follows the alert's acceptance in the same event. None is answered before, so a crash loses nothing accepted.

Asking for such a letter's state also had the rest written. It now gets 503 until the letter is accepted, as asking for the list does.

**Rejected.** 429 for such letters. A town's list has nearly every name.

**Left.** The rest is still written at once if an earlier list with the same key ends, since the new one must take over its letters. So it is for a 33rd waiting letter, and for one that is cancelled or that an alert follows.
`TestTheCancelOfAListThatIsBeingCorrectedHoldsUpNoOtherMail` is expected to fail.
If that cancel waits for the new list, the wrong one goes on arriving for as long. If it spares the shared letters meanwhile, they can arrive after a cancel whose corrected list is then refused.

**Undone.** d433ade7 cancelled the other names' letters at once, and let the alert's end follow the new list. A tester showed two wrong answers in that half-cancelled state, which are worse than late mail:
`cancel_counts_as_unsent_a_name_that_has_the_alert` and `half_done_cancel_makes_an_accepted_list_skip_a_name`.

**Tests.** `TestALetterToANameOnALongListHoldsUpNoOtherMail`, `TestWhatFollowsALongListHoldsUpNoOtherMail`, `TestALetterThatWaitsForALongListHasItsStateAndItsPlace`.
