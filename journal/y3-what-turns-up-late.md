# More that turned up late was lost or hidden (Y3, Y4, Y5, Y7, Y9)

**Found by** the tester `t-fix-copies`, in the first fixes of F1 to F6. Each script now holds on real processes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| Y3: a late mount voided intact mail. | A hole counted as seen. | A term lists its holes, and keeps what fills them. | `TestMailInAHoleIsKeptWhenItsHoldersDiskIsMounted` |
| Y4: a reader of outcomes missed those of a late stretch. | They kept keys below its cursor. | They are listed again, as entries are. | `TestOutcomesThatTurnUpLateAreListedOnce` |
| Y5: late letters that never left ended `unknown`. | A later letter had passed them, so the destination said "forgotten". | That is `expired` for such a letter. It still fails before its deadline. | `TestALateLetterThatALaterOneHasPassedExpires` |
| Y7: a removed friend was not asked, though it alone held mail. | It was retired on the copies of a dead friend. | Only friends that are answering count. | `TestAFriendIsNotRetiredOnTheCopiesOfOneThatIsAway` |
| Y9: `delivered` became `unknown`. | The guard against that knew only of full friends, and only in one boot. | A destination may forget a verdict only once the outcome has a copy. | `TestADestinationKeepsAVerdictUntilItsOutcomeHasACopy` |

**Cost.** Entries from a hole are listed after later ones. A destination keeps up to 100,000 verdicts for a sender whose friends are full.

**A backlog's mark.** Seed 73001491 of `search --aim history` showed Y9's cause once more: a mark stood in for 200 KB on links of 10 Mbit/s, and a lost disk then made a letter that was under way `unknown`. A link of known rate now goes by time alone (`TestNoMarkStandsInForABacklogThatAFastLinkSoonCarries`). On a thin link, or one of unknown rate, that window stays, as it does with full friends.
