# Only the folder knew of invitations

- **Found by** a tester (a model): `old_folder_revives_a_withdrawn_invitation`, and its case `lost`.
- **How it showed.** An old copy of the folder revived a withdrawn invitation, and the other node then became a friend unasked. A restore lost a received invitation, while its sender said that it was there.
- **Cause.** The talks were only in `invitations.json`.
- **Fix.** A word that the owner takes back, by a withdrawal or by removing the friend, goes into the register of revocations. A talk with such a word ends. Each invitation that waits for the owner has a pinned note, which is written before its letter is freed. A book that lacks the name takes it from there.
- **Rejected.** To end all talks at a catch-up would lose those of a node that lost only `data/`. To keep the whole book in the log needs a rule for merging two books.
- **Tests.** `TestAnOldBookRevivesNoWordThatWasTakenBack`, `TestAReceivedInvitationOutlastsItsBook`, `TestInvitationsOutlastAnOldFolder`.
- **Cost.** A new class of note in format 5. One small note for each withdrawal, for good. With no date, a recovered invitation has the time that it had on arrival, and its sender refuses an acceptance that is late.
- **Not covered.** An old book keeps its own talk with a name. So it shows one that was declined since as open, and misses a later invitation of that name, until either owner speaks again.
