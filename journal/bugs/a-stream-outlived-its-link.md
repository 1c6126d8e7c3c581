# A stream outlived the link that opened it (F155)

- **Found by** a tester. Whoever had seen a guest's link got her mail after her own browser had used it.
- **Cause:** a ticket was checked only as a call began, and the call then lived as long as the token.
- **Fix:** calls that a ticket has opened are listed before the check, and end when it is spent.
- **Test:** `stream_outlives_a_used_link`.
