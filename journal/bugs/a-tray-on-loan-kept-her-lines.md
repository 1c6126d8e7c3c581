# A tray on loan kept a renewed person's cursor and lines

- **Found by** reasoning, when [renewals](../renewals.md) were built. A tester then broke the first fix in four ways, on real processes.
- **Showed as** a 400 for her cursor once the node was whole, mail that came again, and a page that lacked what she had written, with no gap.
- **Cause.** The friends in reach knew only an earlier holder of her name, so she had that one's tray on loan. Only its unread entries followed her.
- **The first fix** moved four tables, and only rows of the last half-open stretch. It lost what she wrote after a give-up, her Start and her mutes, undid her erasures, and refused the cursor at the next loss.
- **Fix.** All that the earlier holder's removal has left in that tray moves to hers as the whole log opens, rows and tombstones alike. That is the rule for its entries too. A cursor of the lent tray is taken for its half-open positions alone, since it has listed none of her older mail.
- **A page with no Start of hers** ran on the earlier holder's, and stopped keeping once the node was whole. It then lacked what a program of hers acknowledged before she opened it again. Her first read on loan now writes a Start, which follows her (`TestAPageThatRanOnLoanWithNoStartOfHersGoesOn`).
- **Left.** Rows that find no room wait for the next opening.
- **Tests.** Those that begin with `onLoan` in `place_test.go`, and `TestACursorOfATrayOnLoan...`. **Cost:** those rows are written once more.
