# Mail to a name on a long list held up all mail (KA28)

**Found by** a test of the package. 40,000 names take about 100 s to copy at 64 kbit/s.

**Cause.** To keep the order, a letter, short alert or cancel had the rest of the list written at once. All other mail was copied after that.

**Fix.** They wait for the list instead. A letter is held like one that awaits a look-up, a short alert becomes a draft, and a cancel follows the alert's acceptance in the same event. None is answered before, so a crash loses nothing accepted.

Asking for such a letter's state also had the rest written. It now gets 503 until the letter is accepted, as asking for the list does.

**Rejected.** 429 for such letters. A town's list has nearly every name.

**The cancel of a list that is being corrected** still had the rest written at once, since the new list must take over its letters. Two cures were rejected. If the cancel only waits, the wrong list goes on arriving.
If it is written and spares the shared letters, a crash cancels those, which spoils the new list. Now the letters to all other names are cancelled at once, the old list pauses, and its end and the answer follow the new list.
The cost: a crash or a full disk meanwhile leaves the unanswered cancel done in part, and a later letter to an unsent name still takes the old alert along.
`TestTheCancelOfAListThatIsBeingCorrectedHoldsUpNoOtherMail` and `TestACancelThatWaitsForACorrectedListStopsTheOtherNamesAtOnce` show it.

**Left.** The rest is still written at once if the earlier list reaches its deadline, which cannot wait. So it is for a 33rd waiting letter, and for one that is cancelled or that an alert follows.
`TestTheDeadlineOfAListThatIsBeingCorrectedHoldsUpNoOtherMail` is expected to fail.

**Tests.** `TestALetterToANameOnALongListHoldsUpNoOtherMail`, `TestWhatFollowsALongListHoldsUpNoOtherMail`, `TestALetterThatWaitsForALongListHasItsStateAndItsPlace`.
