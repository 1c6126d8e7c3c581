# F9: one letter with a huge age shut the inbox

- **Found by** the tester `guards`: `one_letter_with_a_huge_age_shuts_the_inbox.py`. `GET /v1/inbox` answered 503 until a restart.
- **Cause.** The decoder admits an age of a century. The inbox added the time for which it had held the pieces, and the same decoder then refused the node's own record.
- **Fix.** `wire.AppendMillis` never writes what `wire.Millis` would refuse, which covers every stored or forwarded duration. The inbox also cuts an age to 70 days, since no body leaves after 7.
- **Elsewhere.** I read each bounded field in mail and the mesh. The only other one that grows on its way is the hop count, which is checked before it is raised.
- **Tests.** `FuzzDatagramsOfAStranger` now reads the inbox and the outcomes, restarts, and compares them. Its seed with each field at its limit failed before the fix. `TestEveryDurationThatIsWrittenCanBeRead`.
- **Cost.** None.
