# An old folder brought back tokens and forwards

- **Found by** a tester: ka20_revoked_token_works_again, restore_revives_a_deleted_forward.
- **How it showed.** A revoked token read new mail, and a deleted webhook got it.
- **Cause.** Only the folder knew of a revocation.
- **Fix.** `access.Register` notes each in the log, which friends copy. Tokens are not refused during a catch-up, since phones need bulletins then.
- **Test.** `TestAnOldFolderBringsBackNothingThatWasRevoked`.
- **Cost.** One small note for each revocation, for good.
