# A tray on loan kept a renewed person's cursor and lines

- **Found by** reasoning, when [renewals](../renewals.md) were built. A tester then broke the first fix in four ways, on real processes.
- **Showed as** a 400 for her cursor once the node was whole, mail that came again, and a page that lacked what she had written, with no gap.
- **Cause.** The friends in reach knew only an earlier holder of her name, so she had that one's tray on loan. Only its unread entries followed her.
- **The first fix** moved four tables, and only rows of the last half-open stretch. It lost what she wrote after a give-up, her Start and her mutes, undid her erasures, and refused the cursor at the next loss.
- **Fix.** All that the earlier holder's removal has left in that tray moves to hers as the whole log opens, rows and tombstones alike. That is the rule for its entries too. A cursor of the lent tray is taken for its half-open positions alone, since it has listed none of her older mail.
- **Left.** If the earlier holder kept conversations, and she never has, the page runs on loan with no Start of hers. It presses that by itself once the node is whole, and lacks what a program of hers acknowledges before then. Rows that find no room wait for the next opening.
- **Tests.** Those that begin with `onLoan` in `place_test.go`, and `TestACursorOfATrayOnLoan...`. **Cost:** those rows are written once more.
