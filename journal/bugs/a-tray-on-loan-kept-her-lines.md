# A tray on loan kept a renewed person's cursor and lines

- **Found by** reasoning, when [renewals](../renewals.md) were built.
- **Showed as** a 400 for her cursor once the node was whole, mail that came again, and a page that lacked what she had written, with no gap.
- **Cause.** The friends in reach knew only an earlier holder of her name, so she had that one's tray on loan. Only its unread entries followed her.
- **Fix.** As the whole log opens, the lines, read marks and readers that were born in that tray during the last half-open stretch move to hers. Nobody else can have written those, while an older row might be the earlier holder's. A cursor of the lent tray is taken for its half-open positions alone, since it has listed none of her older mail.
- **Left.** The lent tray's mutes and its lines in the log of messages do not follow. Rows that find no room wait for the next opening, and stay behind if another catch-up comes first.
- **Tests.** `TestARenewedPersonKeepsWhatSheWroteAndReadInATrayOnLoan`, `TestACursorOfATrayOnLoanGoesOnOnceTheNodeIsWhole`. **Cost:** those rows are written once more.
