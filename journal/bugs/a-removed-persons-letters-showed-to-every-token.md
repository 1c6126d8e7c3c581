# A removed person's letters showed to every token (F155, F167)

- **Found by** a tester. A kitchen's tablet listed whom a guest had written to, once she was removed.
- **Cause:** all tokens share the node's desk, which had the letters of people who have left.
- **Fix:** only `api.token` gets those. The people are now listed once for each call, and not once for each keyed letter, which had stopped a full shelter for seconds.
- **Test:** `removing_a_person_shows_whom_she_wrote_to`.
