# A wrong date misdated the export with no mark, and a corrected one ended an invitation (F162)

**Found by** testers: `export_after_a_blackout_misdates_mail` and `corrected_date_ends_an_invitation_though_a_friend_stayed_on`.

**Causes.** The logbook doubted the date only against its own last row, and never for mail that is still in the inbox or outbox. Invitations counted a restart by the date alone.

**Fix.** The log says whether the date went back at a restart and has not been set since. It compares dates less the log's clock, since the highest date alone is forgotten after an hour of running an hour behind.
While there are invitations, one row ties a date to the log's clock, and the porter goes by that. So friends time its restarts, and a trim keeps their correction.

**Tests.** Both scripts, `TestADateThatWentBackAtARestartIsBehindUntilItIsSet` and `TestASteadyDateGoesByFriendsAndOutlastsATrim`.

**Cost.** A node with an invitation notes its friends' clocks, and may wait up to 10 s for them at a start, as one with unread mail does. After a date that was ahead is mended while the node is off, the export says `estimated` until the clock is next set or the old batches are trimmed.
