# A letter for a dormant tray stopped all of its sender's mail to that node

**Found by** a tester, on real processes, before the release. Version 0.7 held. An answer to a renewed guest, a waiting letter from 0.7, or a carried letter for an unknown name at a node with new keys kept even urgent mail from the node.

**Cause.** A letter that has left cannot step aside, and the inbox had stopped shutting dormant ones out. Two other changes made more letters dormant. A question for room also lacked `reply_to`, so an answer was told to leave and then not taken.

**Fix.** A dormant tray is shut like a full one. The sender cancels such a letter only if it holds up other mail, so one that is alone still waits. In a pouch, later mail passes it at once. A question to a half-open node has `reply_to`, in a field that earlier releases skip, so an answer stays aside.

The search then found letters that expired early (flood seed 3000000035). Room for a new letter had brought back the older ones of its siding, which a guessed renewal does not take. At a half-open node only room for the first now counts, and an answer asks for itself.

**Tests.** `TestACarriedLetterForAMissingGuestWaitsOnlyWhileItHoldsUpNothing`, `TestCarriedMailPassesALetterForAMissingGuest`, `TestRoomForOneLetterBringsBackNoneThatARenewedPersonCannotHave` and `TestAnAnswerToARenewedPersonWaitsAside`. `TestNoLetterIsShutOutForADormantPerson` demanded the block. Its successor checks that the letter is held, and shut out after 10 s and no sooner.

**Cost.** A letter that has left and holds up others expires early, as in 0.7. That is a known issue. Telling all senders on 0.7 that a renewed guest has no room would save their older letters, but give her none of their new ones.
