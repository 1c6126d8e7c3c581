# New mail waited though all that it needed was in hand (F146)

**Found by** testers, on real processes, in four ways.

**Cause.**

1. The sender's last position was in the log of the name's older keys.
2. Its last entry was freed out of turn, behind a guest's unread letter.
3. An alert's letter was older than its corrected list, so it seemed to be owed.
4. Each name of a new alert searched every old list.

**Fix.**

1. Such a position needs no read mark.
2. A freed entry shows nothing of its sender's earlier ones, so a record now names those that leave their senders with none unread. No trim carries it, and the sender then waits until a reader asks.
3. The letter is found by its key.
4. Old lists have the index of live ones. Beside 12 lists of 45,000 names, a new alert took 0.6 s of processor time, where the tester had measured 16 to 22 s.

**Tests.** `half_open_node_holds_up_a_sender_whose_mail_was_read.py`, `TestAnEntryThatIsFreedOutOfTurnCoversAClaimIfItsSenderHasNoUnreadOne`, `TestAHalfOpenOfficeWritesToAHomeThatHasHadItsCorrectedAlert` and `TestAnOldAlertsNamesAreLookedUpByTheirIndex`. `TestAPersonsCursorCoversNoClaimOnAnothersEntry` holds the other side.

**Cost.** A small record with each acknowledgement out of turn. A half-open node keeps 10 bytes of each old letter's key, and 8 for each name of an old alert.
