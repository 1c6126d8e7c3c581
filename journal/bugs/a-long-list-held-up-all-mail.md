# Mail to a name on a long list held up all mail (KA28)

**Found by** a test of the package. 40,000 names take about 100 s to copy at 64 kbit/s.

**Cause.** To keep the order, a letter, short alert or cancel had the rest of the list written at once. All other mail was copied after that.

**Fix.** They wait for the list instead. A letter is held like one that awaits a look-up, a short alert becomes a draft, and a cancel follows the alert's acceptance in the same event. None is answered before, so a crash loses nothing accepted.

**Rejected.** 429 for such letters. A town's list has nearly every name.

**Left.** The rest is still written at once if an earlier list with the same key ends, since the new one must take over its letters. So it is for a 33rd waiting letter, and for one whose state is asked for or that an alert follows.
`TestTheCancelOfAListThatIsBeingCorrectedHoldsUpNoOtherMail` is expected to fail.
Two cures for that were weighed, and neither built. If the cancel waits for the new list, the wrong one goes on arriving for as long. If it spares the shared letters meanwhile, they can arrive after a cancel whose corrected list is then refused. Both trade late mail for unwanted mail.

**Tests.** `TestALetterToANameOnALongListHoldsUpNoOtherMail`, `TestWhatFollowsALongListHoldsUpNoOtherMail`, `TestALetterThatWaitsForALongListHasItsStateAndItsPlace`.
