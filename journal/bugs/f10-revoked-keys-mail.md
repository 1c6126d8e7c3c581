# F10: a revoked key's letter entered the inbox later

- **Found by** the tester `letters`: `revoked_keys_mail_is_taken_later.py`, also with `FAULT_CASE=closed`.
- **Cause.** A letter's keys were checked only as its datagram was opened. Letters that waited in memory for room, and datagrams that were put by while the node was closed, outlived the notice.
- **Fix.** A notice drops both for that name (`Box.Noticed`). Those are the only two places where mail waits between the post and the log.
- **Test.** `TestLettersInMemoryGoWithTheKeysThatSentThem`, which failed in both cases.
- **Cost.** None.
