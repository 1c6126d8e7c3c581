# F24: the page freed mail that it never synced, and the name `.` erased all conversations

**Found by** the tester `guards`, with `page_frees_mail_that_was_never_synced` and `bad_name_erases_all_conversations`.

| Cause | Fix | Test that failed without it |
|---|---|---|
| After a kill, the book read its last lines from the page cache, and gave out their cursor. | It gives no cursor until it has synced the file and its folder. | `TestNoCursorIsGivenForWhatIsNotSynced` |
| Go's router cleans a path by a 307, which keeps the method. `DELETE /v1/conversations/.` so became the call that erases all. | A path that the router would redirect gets 400, and the Go client follows no redirect. | `TestNoPathIsRedirected` |

**Cost.** One sync after each start. Both scripts hold.
