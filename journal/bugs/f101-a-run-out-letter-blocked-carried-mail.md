# A letter that had run out blocked carried mail (F101)

**Found** by a tester at 9ca07a8: `run_out_letters_block_all_carried_mail` (0 of 121 readings arrived) and `expired_letter_blocks_carried_mail`.

**Cause.** Two rules gave a letter's end. It could be taken until the courier's age reached its deadline, but held up later ones 2% longer, and until the ends' times of day agreed. With steady mail some letter was always in that gap.

**Fix.** One rule, `hasTime`, the later of the two. Passing a letter fails it for good, so the earlier would let a courier's clock fail mail. In the model it is `takeUntilPassed`.

**Cost.** A letter can arrive late by 2% of its life plus the clocks' difference. A courier whose clock was set forward while it was off gives too high an age, where the letter used to wait for its sender.

**Test.** `TestACarriedLetterThatHasJustRunOutHoldsUpNoOther`. `TestACouriersClockThatIsAheadCostsOnlyTime` asked for the wait; its replacement asks for both letters on the first trip. The script now gets 111 of 121, with all 46 that had 35 s left.
