# A failed read revived forwards, and shut out tokens

- **Found by** a tester: passing_read_error_revives_a_replaced_forward, passing_read_error_shuts_out_all_tokens_and_the_wifi, deleted_forward_returns_when_the_store_reopens, reload_with_one_bad_read_revokes_a_token.
- **How it showed.** Mail went to an old server, and good tokens got 401.
- **Cause.** A later boot took the process's first settings, and no failed read was repeated.
- **Fix.** All boots share the last good settings. A failed read is repeated, and an unread token gets 503.
- **Test.** `TestNoFailedReadOrWriteOfTheFolderUndoesARevocation`, `TestANodeThatOpensItsStoreAgainKeepsItsLastGoodSettings`.
